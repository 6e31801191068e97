package fleetwarm.node.serve;

import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.Histogram;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** Times the steps between a publish and its followers. Any thread may call it. */
public final class Steps {
  /** What an entry or a poll waits for. */
  public enum Step {
    /** The queue of the replica's thread. */
    REPLICA,
    /** All changes so far reaching the disk. */
    COMMIT,
    /** The names in a majority's logs. */
    MAJORITY,
    /** The entries of a build that those showed to be lacking. */
    PULL,
    /** The queue of the channels. */
    QUEUE,
    /** A channel's turn, in which it writes its editions. */
    TURN,
    /** A whole pack being built. */
    PACK
  }

  public final Histogram seconds =
      Histogram.builder()
          .name("fleetwarm_node_step_seconds")
          .help("Time of each step between a publish and its followers.")
          .labelNames("step")
          .classicOnly()
          .classicUpperBounds(0.005, 0.025, 0.1, 0.25, 0.5, 1, 2)
          .withoutExemplars()
          .build();

  private final List<DistributionDataPoint> byStep =
      Stream.of(Step.values())
          .map(step -> seconds.labelValues(step.name().toLowerCase(Locale.ROOT)))
          .toList();

  /** Begins a step, which running the result ends. */
  public Runnable begin(Step step) {
    return byStep.get(step.ordinal()).startTimer()::close;
  }
}
