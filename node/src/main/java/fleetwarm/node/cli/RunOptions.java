package fleetwarm.node.cli;

import fleetwarm.protocol.Label;
import fleetwarm.protocol.Run;
import java.io.IOException;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** The options that pick a seeder's run. */
final class RunOptions {
  @Option(
      names = "--name",
      paramLabel = "LABEL",
      required = true,
      description = "The seeder's --name.")
  String name = "";

  @Option(
      names = "--run",
      paramLabel = "ID",
      defaultValue = "${env:" + Run.VARIABLE + ":-}",
      description = "The seeder's --run. Default: FLEETWARM_RUN.")
  String id = "";

  void check(CommandLine command) {
    if (name.isEmpty()) {
      throw new ParameterException(command, "--name is empty");
    } else if (id.isEmpty() && command.getParseResult().hasMatchedOption("--run")) {
      throw new ParameterException(command, "--run is empty");
    } else if (!Run.isId(id)) {
      throw new ParameterException(command, Run.ID_RULE);
    }
    Label.checkBuildName(name);
  }

  Seeding in(Survey survey) throws IOException {
    return new Seeding(survey, name, id);
  }
}
