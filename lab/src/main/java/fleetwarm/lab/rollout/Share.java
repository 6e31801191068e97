package fleetwarm.lab.rollout;

import fleetwarm.lab.measure.Cache;
import fleetwarm.lab.measure.Instance;
import fleetwarm.lab.measure.Launcher;
import fleetwarm.lab.measure.Outcome;
import fleetwarm.lab.measure.Patience;
import fleetwarm.lab.report.Life.Role;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One machine's instances in a rollout. Each is busy for a while, and then lives on with a trickle
 * of requests until the rollout ends: it still follows the cache, and its core goes to the next.
 */
final class Share {
  private static final int PROGRESS_EVERY_S = 5;
  private static final double STEP_S = 0.05;

  /** Those already running leave the cores this long before the first new instance starts. */
  private static final double HANDOVER_S = 1;

  private record Started(
      Role role, Member member, double launchSeconds, int sharers, Instance it) {}

  private final Plan plan;
  private final Workloads workloads;
  private final Launcher launcher;
  private final List<Started> started = new ArrayList<>();
  private final Deque<Started> busy = new ArrayDeque<>();
  private double nextProgressSeconds;

  Share(Plan plan, Workloads workloads, Launcher launcher) {
    this.plan = plan;
    this.workloads = workloads;
    this.launcher = launcher;
  }

  List<Run> seed(Cache cache, Patience patience) throws IOException, InterruptedException {
    List<Member> members = plan.canaries();
    if (members.isEmpty()) {
      return List.of();
    }
    List<Instance> canaries = new ArrayList<>();
    for (Member member : members) {
      canaries.add(launcher.cached(canaries.size(), workloads.of(member), cache));
    }
    return runs(Role.CANARY, members, patience.untilSeeded(canaries, cache));
  }

  /** Launches every member on time, and returns when the last of the fleet has had its turn. */
  void roll(Cache cache, Clock clock) throws IOException, InterruptedException {
    List<Member> running = plan.alreadyRunning();
    for (int slot = 0; slot < running.size(); slot++) {
      launch(Role.RUNNING, running.get(slot), slot, running.size(), cache, clock);
    }
    List<Member> fresh = plan.fresh();
    int atOnce = plan.busyAtOnce();
    for (int slot = 0; slot < fresh.size(); slot++) {
      launch(Role.NEW, fresh.get(slot), slot, atOnce, cache, clock);
    }
    tendUntil(clock.now() + plan.busySeconds, clock);
    tendUntil(plan.overSeconds + plan.busySeconds, clock);
  }

  List<Run> finish() throws IOException, InterruptedException {
    started.forEach(one -> one.it.stop());
    List<Run> runs = new ArrayList<>();
    for (Started one : started) {
      runs.add(new Run(one.role, one.member, one.launchSeconds, one.sharers, one.it.finish()));
    }
    return runs;
  }

  /** As many cache-free twins of the new instances as were busy at once, on the same cores. */
  List<Run> baseline(Patience patience) throws IOException, InterruptedException {
    List<Member> members = plan.fresh().subList(0, plan.busyAtOnce());
    List<Instance> twins = new ArrayList<>();
    for (Member member : members) {
      twins.add(launcher.cacheFree(twins.size(), workloads.of(member)));
    }
    return runs(Role.CACHE_FREE, members, patience.untilSteady("cache-free", twins));
  }

  private void launch(Role role, Member member, int slot, int atOnce, Cache cache, Clock clock)
      throws IOException, InterruptedException {
    tendUntil(member.launchSeconds(), clock);
    double now = clock.now();
    Instance instance = launcher.cached(slot, workloads.of(member), cache);
    Started one = new Started(role, member, now, sharers(slot, atOnce), instance);
    started.add(one);
    busy.add(one);
  }

  /** Eases each instance whose turn is over, and shows progress. */
  private void tendUntil(double seconds, Clock clock) throws InterruptedException {
    do {
      clock.sleepUntil(Math.min(seconds, clock.now() + STEP_S));
      double now = clock.now();
      while (!busy.isEmpty() && now >= endOfTurn(busy.element())) {
        busy.remove().it.ease();
      }
      if (now >= nextProgressSeconds + PROGRESS_EVERY_S) {
        nextProgressSeconds += PROGRESS_EVERY_S;
        System.out.printf(
            "  at %d s: %d instances launched, %d busy, %d failed%n",
            Math.round(now),
            started.size(),
            busy.size(),
            started.stream().filter(one -> one.it.hasFailed()).count());
      }
    } while (clock.now() < seconds);
  }

  private double endOfTurn(Started one) {
    return one.role == Role.RUNNING ? -HANDOVER_S : one.launchSeconds + plan.busySeconds;
  }

  private List<Run> runs(Role role, List<Member> members, List<Outcome> outcomes) {
    return IntStream.range(0, members.size())
        .mapToObj(
            i -> new Run(role, members.get(i), 0, sharers(i, members.size()), outcomes.get(i)))
        .toList();
  }

  /** How many of so many busy instances, dealt round the cores, are on the core of this slot. */
  private int sharers(int slot, int atOnce) {
    int cores = launcher.cores().count();
    return Math.max(1, atOnce / cores + (slot % cores < atOnce % cores ? 1 : 0));
  }
}
