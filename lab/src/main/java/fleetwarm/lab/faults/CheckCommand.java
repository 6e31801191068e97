package fleetwarm.lab.faults;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "fleetwarm lab faults check",
    description = "Checks a record against the promises. The status is 1 if one was broken.",
    footer = "%nExample: fleetwarm lab faults check run.record outages.record")
final class CheckCommand implements Callable<Integer> {
  static final String NO_DEADLINES =
      "Report late fetches without failing, for a machine too small to keep the 2 s.";

  @Parameters(
      paramLabel = "FILE",
      arity = "1..*",
      description = "A record, and any files of Fault lines for faults that came from outside.")
  List<Path> files = new ArrayList<>();

  @Option(names = "--no-deadlines", description = NO_DEADLINES)
  boolean noDeadlines;

  @Override
  public Integer call() throws IOException {
    return check(files, noDeadlines) ? 0 : 1;
  }

  /** Prints the verdict, and returns whether the record passed. */
  static boolean check(List<Path> files, boolean noDeadlines) throws IOException {
    List<Event> events = new ArrayList<>();
    for (Path file : files) {
      events.addAll(Recorder.read(file));
    }
    History history = new History(events);
    describe(history);
    Verdict verdict = Checker.check(history);
    verdict.print(System.out);
    boolean passed = verdict.broken().stream().allMatch(rule -> noDeadlines && rule.isDeadline());
    System.out.println(passed ? "PASSED" : "FAILED");
    return passed;
  }

  private static void describe(History history) {
    List<Event.Replay> replays = history.all(Event.Replay.class);
    long lastUs =
        history.all(Event.Fetch.class).stream().mapToLong(Event.Fetch::endUs).max().orElse(0);
    System.out.printf(
        Locale.ROOT,
        "%d nodes, %d faults, %.0f s without a majority; %,d saved, %,d fetches, %d followers,"
            + " %d retires%n%d instances gave %,d answers and installed %,d entries%n",
        history.nodes(),
        history.all(Event.Fault.class).size(),
        history.outages().stream().mapToLong(span -> span.overlapUs(0, lastUs)).sum() / 1e6,
        history.all(Event.Publish.class).stream().filter(Event.Publish::saved).count(),
        history.all(Event.Fetch.class).size(),
        history.all(Event.Follow.class).size(),
        history.all(Event.Retire.class).size(),
        replays.size(),
        replays.stream().mapToLong(Event.Replay::answers).sum(),
        replays.stream().mapToLong(Event.Replay::installed).sum());
  }
}
