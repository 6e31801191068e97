package fleetwarm.lab.faults;

import fleetwarm.lab.measure.Nodes;
import fleetwarm.lab.support.Commands;
import fleetwarm.lab.support.Folders;
import fleetwarm.lab.support.LabException;
import fleetwarm.lab.support.Scratch;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The whole test on one machine: nodes, load, faults and the check. */
@Command(
    name = "fleetwarm lab faults",
    description = {
      "Starts cache nodes, makes them fail under load, and checks what every client saw. The record"
          + " and the nodes' logs are kept if a promise was broken, and the status is then 1.",
      "For nodes on other machines see 'faults record --help' and 'faults check --help'."
    },
    footer = "%nExample: fleetwarm lab faults --nodes 5 --seed 2")
public final class FaultsCommand implements Callable<Integer> {
  @Option(names = "--nodes", description = "3, 5 or 7.")
  int nodeCount = 3;

  @Option(names = "--seed", description = "Fixes the schedule of faults.")
  long seed = 1;

  @Option(names = "--suite", description = "Which faults: ${COMPLETION-CANDIDATES}.")
  Step.Suite suite = Step.Suite.PROCESSES;

  @Option(
      names = "--steps",
      split = ",",
      paramLabel = "STEP",
      description =
          "Faults in place of a suite: ${COMPLETION-CANDIDATES}. They run in the seed's order.")
  List<Step> steps = new ArrayList<>();

  @Mixin LoadOptions load = new LoadOptions();

  @Option(names = "--no-deadlines", description = CheckCommand.NO_DEADLINES)
  boolean noDeadlines;

  @Option(names = "--out", paramLabel = "DIR", description = "Gets a folder for each kept run.")
  Path out = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--keep", description = "Keep the record of a run that passed, too.")
  boolean keep;

  public static void main(String[] arguments) {
    String verb = arguments.length == 0 ? "" : arguments[0];
    String[] rest = Arrays.stream(arguments).skip(1).toArray(String[]::new);
    switch (verb) {
      case "record" -> Commands.runAndExit(new RecordCommand(), rest);
      case "check" -> Commands.runAndExit(new CheckCommand(), rest);
      default -> Commands.runAndExit(new FaultsCommand(), arguments);
    }
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!List.of(3, 5, 7).contains(nodeCount)) {
      throw new LabException("--nodes must be 3, 5 or 7");
    }
    Path folder = Files.createTempDirectory(Files.createDirectories(out), "faults-");
    Path record = folder.resolve("run.record");
    List<Step> chosen = steps.isEmpty() ? suite.steps() : steps;
    boolean wired = chosen.stream().anyMatch(Step::needsSwitchboard);
    try (Scratch scratch = new Scratch();
        Recorder recorder = new Recorder(record);
        Switchboard board = wired ? new Switchboard(scratch.folder(), nodeCount) : null) {
      Replays replays = load.prepare(scratch);
      Nodes nodes =
          board == null
              ? Nodes.start(scratch, nodeCount)
              : Nodes.start(scratch, board, scratch.folder().resolve("fleet.key"), List.of());
      LinkFaults links = board == null ? null : new LinkFaults(nodes, board, recorder);
      load.run(
          nodes.cache(),
          replays,
          recorder,
          running ->
              () -> new Schedule(nodes, links, running, recorder, replays, seed).run(chosen));
      for (Path log : list(list(scratch.folder(), "nodes-*").get(0), "*.log")) {
        Files.copy(log, folder.resolve(log.getFileName()));
      }
    }
    boolean passed = CheckCommand.check(List.of(record), noDeadlines);
    if (passed && !keep) {
      Folders.delete(folder);
    } else {
      System.out.println("The record and the nodes' logs are in " + folder);
    }
    return passed ? 0 : 1;
  }

  private static List<Path> list(Path folder, String glob) throws IOException {
    List<Path> paths = new ArrayList<>();
    try (DirectoryStream<Path> matches = Files.newDirectoryStream(folder, glob)) {
      matches.forEach(paths::add);
    }
    return paths;
  }
}
