package fleetwarm.lab.rollout;

import fleetwarm.lab.measure.Cores;
import fleetwarm.lab.measure.Gauge;
import fleetwarm.lab.measure.Instance;
import fleetwarm.lab.measure.Timeline;
import fleetwarm.lab.measure.Trace;
import fleetwarm.lab.services.Workspace;
import fleetwarm.lab.support.Background;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cores of a share, to which instances are dealt in turn. If no two busy ones share a core,
 * each core has a gauge, and runs are corrected for drift.
 */
final class Seats {
  /** An instance's timeline, once its timing has ended. It has none on a shared core. */
  interface Recording {
    @Nullable Timeline timeline() throws IOException, InterruptedException;
  }

  private final List<Cores> cores;
  private final List<Gauge> gauges = new ArrayList<>();

  Seats(Cores all, int mostAtOnce, Workspace workspace) throws IOException, InterruptedException {
    cores = all.split(all.count()).subList(0, Math.min(all.count(), mostAtOnce));
    if (mostAtOnce <= all.count()) {
      for (var gauge :
          cores.stream()
              .map(core -> new Background<>("gauge", () -> new Gauge(workspace, core)))
              .toList()) {
        gauges.add(gauge.await());
      }
    }
  }

  Cores core(int slot) {
    return cores.get(slot % cores.size());
  }

  /** Takes an instance that has just been launched on the core of this slot. */
  Recording follow(int slot, Instance instance) {
    if (gauges.isEmpty()) {
      return () -> null;
    }
    Trace trace = new Trace(instance, core(slot));
    return () -> trace.end(gauges.get(slot % cores.size()));
  }

  /** How many of so many busy instances are on the core of this slot. */
  int sharers(int slot, int atOnce) {
    int count = cores.size();
    return Math.max(1, atOnce / count + (slot % count < atOnce % count ? 1 : 0));
  }
}
