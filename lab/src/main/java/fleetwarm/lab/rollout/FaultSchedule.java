package fleetwarm.lab.rollout;

import fleetwarm.lab.measure.Nodes;
import fleetwarm.lab.report.Results.Mark;
import fleetwarm.lab.support.Background;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Injects faults from a thread of its own, so that launching instances cannot delay them. */
final class FaultSchedule {
  private FaultSchedule() {}

  /** Its result is what happened when. */
  static Background<List<Mark>> start(List<Fault> faults, Nodes nodes, Clock clock) {
    return new Background<>("faults", () -> inject(faults, nodes, clock));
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
