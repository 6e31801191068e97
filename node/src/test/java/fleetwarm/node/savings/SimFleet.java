package fleetwarm.node.savings;

import fleetwarm.protocol.Measurement;
import fleetwarm.protocol.Measurement.Group;
import fleetwarm.protocol.Measurement.Window;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Makes up a build's reports. Loads differ tenfold and more, a request costs less under a higher
 * load, one of two cohorts has requests of three times the cost, and some hosts are much slower.
 */
final class SimFleet {
  static final long WINDOW_MS = 600_000;
  static final long AGE_MS = 3_600_000;
  static final double WARM_LOSS_S = 5;
  static final double PLAIN_LOSS_S = 45;

  private final Random random;

  /** Whether each instance uses one whole core, so that a slower one does less work. */
  boolean isSaturated;

  SimFleet(long seed) {
    random = new Random(seed);
  }

  List<Measurement> reports(int warm, int controls, double speed) {
    List<Measurement> all = new ArrayList<>();
    for (int i = 0; i < warm + controls; i++) {
      all.add(i < warm ? one(Group.WARM, speed, WARM_LOSS_S) : one(Group.CONTROL, 1, PLAIN_LOSS_S));
    }
    return all;
  }

  Measurement one(Group group, double speed, double lossS) {
    int cohort = random.nextInt(4) == 0 ? 1 : 0;
    double load = isSaturated ? 1 : Math.exp(0.7 * random.nextGaussian());
    double host = Math.exp(0.03 * random.nextGaussian()) * (random.nextInt(20) == 0 ? 1.3 : 1);
    double costMs = (1 + 2 * cohort) * Math.pow(load, -0.15) * host / speed;
    double work = isSaturated ? WINDOW_MS / costMs : load * WINDOW_MS / 4;
    long lostMs = (long) (1_000 * lossS * host);
    Window window = new Window(WINDOW_MS, (long) (work * costMs), (long) work, true);
    return new Measurement(random.nextLong(), group, cohort, AGE_MS, lostMs, window);
  }
}
