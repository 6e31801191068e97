package fleetwarm.lab.rollout;

import fleetwarm.lab.measure.Nodes;
import fleetwarm.lab.report.Results.Mark;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;

/** Injects faults from a thread of its own, so that launching instances cannot delay them. */
final class FaultSchedule {
  private final FutureTask<List<Mark>> injection;

  FaultSchedule(List<Fault> faults, Nodes nodes, Clock clock) {
    injection = new FutureTask<>(() -> inject(faults, nodes, clock));
    Thread thread = new Thread(injection, "faults");
    thread.setDaemon(true);
    thread.start();
  }

  /** Waits for the last fault, and returns what happened when. */
  List<Mark> await() throws IOException, InterruptedException {
    try {
      return injection.get();
    } catch (ExecutionException e) {
      throw new IOException("a fault could not be injected", e.getCause());
    }
  }

  private static List<Mark> inject(List<Fault> faults, Nodes nodes, Clock clock)
      throws IOException, InterruptedException {
    clock.sleepUntil(0);
    double[] cpuSeconds =
        IntStream.range(0, nodes.count()).mapToDouble(nodes::cpuSeconds).toArray();
    List<Mark> marks = new ArrayList<>();
    for (Fault fault : faults.stream().sorted(Comparator.comparing(Fault::seconds)).toList()) {
      clock.sleepUntil(fault.seconds());
      Mark mark = new Mark(clock.now(), fault.inject(nodes, cpuSeconds));
      System.out.println("  " + mark.text());
      marks.add(mark);
    }
    return marks;
  }
}
