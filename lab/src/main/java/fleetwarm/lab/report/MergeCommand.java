package fleetwarm.lab.report;

import fleetwarm.lab.support.Commands;
import fleetwarm.lab.support.LabException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Makes one report of a rollout that ran on several machines. */
@Command(
    name = "fleetwarm lab merge",
    description = "Joins the results.json of every share of a rollout, and writes their report.",
    footer =
        "%nExample: fleetwarm lab merge --mark '0.4:kill node 2' --out all share-*/results.json")
public final class MergeCommand implements Callable<Integer> {
  @Option(
      names = "--mark",
      paramLabel = "SECONDS:TEXT",
      description = "Marks a fault that was injected from outside. May be repeated.")
  List<String> markTexts = new ArrayList<>();

  @Option(names = "--node-cpu-seconds", description = "The CPU time that the nodes used in all.")
  double nodeCpuSeconds = Double.NaN;

  @Option(names = "--out", paramLabel = "DIR", description = "Where to write.")
  Path out = Path.of("rollout");

  @Parameters(paramLabel = "FILE", arity = "1..*", description = "Each share's results.json.")
  List<Path> files = new ArrayList<>();

  public static void main(String[] arguments) {
    Commands.runAndExit(new MergeCommand(), arguments);
  }

  @Override
  public Integer call() throws IOException {
    List<Results.Mark> marks = markTexts.stream().map(MergeCommand::mark).toList();
    List<Results> parts = new ArrayList<>();
    for (Path file : files) {
      parts.add(Results.read(file));
    }
    return Report.write(Results.merge(parts, marks, nodeCpuSeconds), out, System.out) ? 0 : 1;
  }

  private static Results.Mark mark(String text) {
    if (!text.matches("[0-9]+(\\.[0-9]+)?:.+")) {
      throw new LabException("'" + text + "' is not SECONDS:TEXT");
    }
    String[] parts = text.split(":", 2);
    return new Results.Mark(Double.parseDouble(parts[0]), parts[1]);
  }
}
