package fleetwarm.node.cli;

import fleetwarm.protocol.Label;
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
      description = "The seeder's --run. Default: the seeder of that name that started last.")
  String id = "";

  void check(CommandLine command) {
    if (name.isEmpty()) {
      throw new ParameterException(command, "--name is empty");
    } else if (id.isEmpty() && command.getParseResult().hasMatchedOption("--run")) {
      throw new ParameterException(command, "--run is empty");
    }
    Label.checkBuildName(name);
  }

  Seeding in(Survey survey) throws IOException {
    return new Seeding(survey, name, id);
  }
}
