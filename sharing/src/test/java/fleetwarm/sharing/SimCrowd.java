package fleetwarm.sharing;

import static fleetwarm.sharing.Bench.MS;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.ToDoubleFunction;

/**
 * Instances that start together on an empty cache, on a simulated clock. A seed repeats a run. As a
 * program it takes INSTANCES FLOWS SEEDS SLOWNESS SECONDS, and prints a line for each seed.
 */
final class SimCrowd {
  static final long BUDGET_BYTES_A_ROUTINE = 4 * SimService.CODE_BYTES;

  private static final long TICK_NS = 20 * MS;

  /** The instances' first requests are spread over so long. */
  private static final long SPREAD_NS = 1_000 * MS;

  final SimService service;
  final SimCache cache;
  final List<SimInstance> instances = new ArrayList<>();
  private long nowNs;

  SimCrowd(int size, int flows, long seed) {
    service = new SimService(flows);
    cache = new SimCache(service);
    Random random = new Random(seed);
    for (int i = 0; i < size; i++) {
      long startNs = (long) (random.nextDouble() * SPREAD_NS);
      long budget = BUDGET_BYTES_A_ROUTINE * service.routines();
      instances.add(
          new SimInstance(service, cache, startNs, budget, new Random(random.nextLong())));
    }
  }

  public static void main(String[] words) {
    for (int seed = 0; seed < Integer.parseInt(words[2]); seed++) {
      SimCrowd crowd = new SimCrowd(Integer.parseInt(words[0]), Integer.parseInt(words[1]), seed);
      crowd.cache.slowness = Double.parseDouble(words[3]);
      crowd.cache.saveNs = (long) (crowd.cache.saveNs * crowd.cache.slowness);
      System.out.println(crowd.run(Double.parseDouble(words[4])));
    }
  }

  SimCrowd run(double seconds) {
    for (long endNs = nowNs + (long) (seconds * 1e9); nowNs < endNs; nowNs += TICK_NS) {
      cache.advance(nowNs);
      for (SimInstance instance : instances) {
        if (instance.startNs <= nowNs) {
          instance.advance(nowNs, TICK_NS);
        }
      }
    }
    return this;
  }

  /** From the first request on, so without the start of the process. */
  double lostSeconds() {
    return sum(instance -> instance.lostNs) / instances.size() / 1e9;
  }

  double compilesOfAFlow() {
    return sum(instance -> instance.flowCompiles) / service.flows;
  }

  double compilesOfAHelper() {
    return sum(instance -> instance.helperCompiles) / service.helpers;
  }

  double publishesOfARoutine() {
    return (double) cache.publishers.size() / service.routines();
  }

  /** The share of the flows for which the cache has code from a full profile. */
  double fullShare() {
    int full = 0;
    for (int i = 0; i < service.flows; i++) {
      full += cache.bestGrades.getOrDefault(service.names[i], -1) >= Grade.FULL ? 1 : 0;
    }
    return (double) full / service.flows;
  }

  private double sum(ToDoubleFunction<SimInstance> figure) {
    return instances.stream().mapToDouble(figure).sum();
  }

  @Override
  public String toString() {
    return "lost %.2f s, compiles of a flow %.1f and of a helper %.1f, publishes of a routine %.1f, full profile %.0f%%"
        .formatted(
            lostSeconds(),
            compilesOfAFlow(),
            compilesOfAHelper(),
            publishesOfARoutine(),
            100 * fullShare());
  }
}
