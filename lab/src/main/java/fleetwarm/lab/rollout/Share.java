package fleetwarm.lab.rollout;

import fleetwarm.lab.measure.Cache;
import fleetwarm.lab.measure.Cores;
import fleetwarm.lab.measure.Instance;
import fleetwarm.lab.measure.Outcome;
import fleetwarm.lab.measure.Patience;
import fleetwarm.lab.report.Life.Role;
import fleetwarm.lab.services.Workspace;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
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
      Member member, double launchSeconds, int sharers, Instance it, Seats.Recording recording) {}

  private final Plan plan;
  private final Fleet fleet;
  private final Seats seats;
  private final List<Started> started = new ArrayList<>();
  private final Deque<Started> busy = new ArrayDeque<>();
  private double nextProgressSeconds;

  Share(Plan plan, Fleet fleet, Cores cores, Workspace workspace)
      throws IOException, InterruptedException {
    this.plan = plan;
    this.fleet = fleet;
    int mostAtOnce =
        Math.max(plan.busyAtOnce(), Math.max(plan.canaries().size(), plan.alreadyRunning().size()));
    seats = new Seats(cores, mostAtOnce, workspace);
  }

  List<Run> seed(Cache cache, Patience patience) throws IOException, InterruptedException {
    List<Member> members = plan.canaries();
    if (members.isEmpty()) {
      return List.of();
    }
    List<Cores> cores = IntStream.range(0, members.size()).mapToObj(seats::core).toList();
    List<Seats.Recording> recordings = new ArrayList<>();
    Consumer<Instance> watcher = canary -> recordings.add(seats.follow(recordings.size(), canary));
    return runs(
        Role.CANARY, members, fleet.seed(members, cores, cache, patience, watcher), recordings);
  }

  /** Launches every member on time, and returns when the last of the fleet has had its turn. */
  void roll(Cache cache, Clock clock) throws IOException, InterruptedException {
    List<Member> running = plan.alreadyRunning();
    for (int slot = 0; slot < running.size(); slot++) {
      launch(running.get(slot), slot, running.size(), cache, clock);
    }
    List<Member> fresh = plan.fresh();
    int atOnce = plan.busyAtOnce();
    for (int slot = 0; slot < fresh.size(); slot++) {
      launch(fresh.get(slot), slot, atOnce, cache, clock);
    }
    tendUntil(clock.now() + plan.busySeconds, clock);
    tendUntil(plan.overSeconds + plan.busySeconds, clock);
  }

  List<Run> finish() throws IOException, InterruptedException {
    started.stream().filter(one -> !one.member.maySeed()).forEach(one -> one.it.stop());
    List<Run> runs = new ArrayList<>();
    for (Started one : started) {
      Outcome outcome = one.member.maySeed() ? one.it.terminate() : one.it.finish();
      runs.add(
          new Run(
              one.member.role(),
              one.member,
              one.launchSeconds,
              one.sharers,
              outcome,
              one.recording.timeline()));
    }
    return runs;
  }

  /** As many cache-free twins of the new instances as were busy at once, on the same cores. */
  List<Run> baseline(Patience patience) throws IOException, InterruptedException {
    List<Member> members = plan.fresh().subList(0, plan.busyAtOnce());
    List<Instance> twins = new ArrayList<>();
    List<Seats.Recording> recordings = new ArrayList<>();
    for (Member member : members) {
      Instance twin = fleet.cacheFree(member, seats.core(twins.size()));
      recordings.add(seats.follow(twins.size(), twin));
      twins.add(twin);
    }
    return runs(Role.CACHE_FREE, members, patience.untilSteady("cache-free", twins), recordings);
  }

  private void launch(Member member, int slot, int atOnce, Cache cache, Clock clock)
      throws IOException, InterruptedException {
    tendUntil(member.launchSeconds(), clock);
    double now = clock.now();
    Cores core = seats.core(slot);
    Instance instance =
        member.role() == Role.CONTROL
            ? fleet.cacheFree(member, core)
            : fleet.cached(member, core, cache);
    Started one =
        new Started(
            member, now, seats.sharers(slot, atOnce), instance, seats.follow(slot, instance));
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
    return one.member.role() == Role.RUNNING ? -HANDOVER_S : one.launchSeconds + plan.busySeconds;
  }

  private List<Run> runs(
      Role role, List<Member> members, List<Outcome> outcomes, List<Seats.Recording> recordings)
      throws IOException, InterruptedException {
    List<Run> runs = new ArrayList<>();
    for (int i = 0; i < members.size(); i++) {
      runs.add(
          new Run(
              role,
              members.get(i),
              0,
              seats.sharers(i, members.size()),
              outcomes.get(i),
              recordings.get(i).timeline()));
    }
    return runs;
  }
}
