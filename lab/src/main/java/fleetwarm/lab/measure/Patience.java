package fleetwarm.lab.measure;

import java.io.IOException;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;

/**
 * Keeps instances running for as long as their measurement needs, and shows how they are doing.
 *
 * @param leastSeconds no run ends sooner, unless an instance fails
 * @param mostSeconds no run lasts longer
 */
public record Patience(double leastSeconds, double mostSeconds, PrintStream progress) {
  private static final int POLL_MS = 500;
  private static final int PROGRESS_EVERY_S = 15;

  /** A canary is done once it has hardly compiled, and the cache hardly grown, for this long. */
  private static final int QUIET_S = 4;

  private interface Goal {
    boolean isMet(double seconds) throws IOException, InterruptedException;
  }

  /** Pauses the instance once it has stopped compiling, and leaves it alive. */
  public void awaitSteady(String name, Instance instance) throws IOException, InterruptedException {
    await(name, List.of(instance), steady(List.of(instance)));
    instance.pause();
    if (instance.hasFailed()) {
      instance.finish().orThrow();
    }
  }

  /** Runs until most of the instances have stopped compiling. */
  public List<Outcome> untilSteady(String name, List<Instance> instances)
      throws IOException, InterruptedException {
    await(name, instances, steady(instances));
    return finish(instances);
  }

  /** Runs canaries until their hot routines are compiled and saved. */
  public List<Outcome> untilSeeded(List<Instance> canaries, Cache cache)
      throws IOException, InterruptedException {
    var quiet =
        new Goal() {
          private long entries;
          private double sinceSeconds;

          @Override
          public boolean isMet(double seconds) throws IOException, InterruptedException {
            long now = cache.entries();
            if (now == 0 || now > entries + entries / 1000) {
              entries = now;
              sinceSeconds = seconds;
            }
            return mostAreIdle(canaries, curve -> curve.lengthSeconds() - QUIET_S)
                && seconds - sinceSeconds >= QUIET_S;
          }
        };
    await("canary", canaries, quiet);
    return finish(canaries);
  }

  private static Goal steady(List<Instance> instances) {
    return seconds -> mostAreIdle(instances, Curve::steadyFromSeconds);
  }

  private static boolean mostAreIdle(List<Instance> instances, ToDoubleFunction<Curve> since) {
    long idle =
        instances.stream()
            .filter(one -> one.hasNotCompiledSince(since.applyAsDouble(one.curve())))
            .count();
    return 2 * idle > instances.size();
  }

  private void await(String name, List<Instance> instances, Goal goal)
      throws IOException, InterruptedException {
    int shown = 0;
    while (instances.stream().noneMatch(Instance::hasFailed)) {
      Thread.sleep(POLL_MS);
      double seconds = instances.get(0).curve().lengthSeconds();
      if (goal.isMet(seconds) && seconds >= leastSeconds) {
        break;
      }
      if (seconds >= mostSeconds) {
        progress.println("  " + name + " was cut short while it was still compiling");
        break;
      }
      if (seconds >= shown + PROGRESS_EVERY_S) {
        shown += PROGRESS_EVERY_S;
        show(name, instances, shown);
      }
    }
  }

  private static List<Outcome> finish(List<Instance> instances)
      throws IOException, InterruptedException {
    instances.forEach(Instance::stop);
    List<Outcome> outcomes = new ArrayList<>();
    for (Instance instance : instances) {
      outcomes.add(instance.finish().orThrow());
    }
    return outcomes;
  }

  private void show(String name, List<Instance> instances, int seconds) {
    double speed =
        instances.stream()
            .mapToDouble(instance -> instance.curve().speedBetween(seconds - 1, seconds))
            .average()
            .orElse(0);
    progress.printf(Locale.ROOT, "  %s at %d s: %,.0f requests/s%n", name, seconds, speed);
  }
}
