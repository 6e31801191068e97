package fleetwarm.node.sim;

import static fleetwarm.node.sim.Promises.check;

import fleetwarm.client.admin.RetireAttempt;
import fleetwarm.node.replica.Members;
import fleetwarm.node.serve.Budgets;
import fleetwarm.node.sim.SimRelease.Agent;
import fleetwarm.node.store.BuildId;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.BuildNotes;
import fleetwarm.protocol.Chunk;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Label;
import fleetwarm.protocol.NodeStatus.Build;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.Request.Publish;
import fleetwarm.protocol.Revocation;
import fleetwarm.protocol.Scope;
import fleetwarm.protocol.Sealer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One life of a cluster under faults, in which a service's server and worker get release after
 * release, and later builds of each. Operators pin, unpin, revoke, retire and expire at once, by
 * the real commands' choices, and a model of the releases checks what each command has promised.
 */
final class ReleaseSchedule implements AutoCloseable {
  private static final long STORM_MS = 40_000;
  private static final long PATIENCE_MS = 60_000;
  private static final List<String> PROGRAMS = List.of("server", "worker");
  private static final String LAUNCHER = "org.apache.catalina.startup.Bootstrap";

  /** What happened, to show that the schedules are not idle. */
  record Totals(long pins, long revocations, long drops, long refusedFetches) {
    Totals plus(Totals other) {
      return new Totals(
          pins + other.pins,
          revocations + other.revocations,
          drops + other.drops,
          refusedFetches + other.refusedFetches);
    }
  }

  private final World world;
  private final List<SimNode> nodes = new ArrayList<>();
  private final SimNetwork network;
  private final Faults faults;
  private final SimService.Setup setup;
  private final List<SimService> services = new ArrayList<>();
  private final Scope scope;
  private final SimTools tools;
  private final Agent agent;
  private final boolean hasLauncher;
  private final boolean hasBareVersions;
  private final List<SimRelease> releases = new ArrayList<>();

  /** By program, the last release that was begun, and the last one that was saved. */
  private final Map<String, SimRelease> begun = new HashMap<>();

  private final Map<String, SimRelease> newest = new HashMap<>();

  /** What a retire has voted on with every right, and else why it had none. */
  private final Set<BuildId> doomed = new HashSet<>();

  private final Map<BuildId, String> owed = new HashMap<>();
  private long pins;
  private long revocations;
  private long drops;
  private long refusedFetches;

  ReleaseSchedule(long seed, FleetKey key, Path folder, Consumer<String> trace) {
    world = new World(seed, Bug.NONE, trace);
    Promises promises = new Promises(nodes);
    network = new SimNetwork(world, nodes);
    int size = world.anyOf(List.of(3, 3, 5));
    List<String> names = IntStream.range(0, size).mapToObj(i -> "node " + i).toList();
    for (int i = 0; i < size; i++) {
      nodes.add(new SimNode(world, new Members(names, i), network, promises::onReady));
    }
    faults = new Faults(world, nodes, network, promises);
    setup = new SimService.Setup(world, new Sealer(key), Budgets.STANDARD, folder);
    scope = world.chance(0.7) ? key.forService("pay").scope() : Scope.ALL;
    tools = new SimTools(world, size, scope, this::services);
    agent = world.anyOf(List.of(Agent.values()));
    hasLauncher = world.chance(0.3);
    hasBareVersions = world.chance(0.2);
  }

  private List<SimService> services() {
    services.stream().filter(service -> !service.isAlive()).forEach(SimService::close);
    services.removeIf(service -> !service.isAlive());
    for (SimNode node : network.machines()) {
      if (node.replica != null && services.stream().noneMatch(its -> its.node.equals(node))) {
        services.add(new SimService(setup, node));
      }
    }
    return List.copyOf(services);
  }

  /** Throws {@link Promises.Broken} if a promise is. */
  Totals run() {
    calm();
    PROGRAMS.forEach(this::deploy);
    often(world.random.nextLong(2_000, 20_000), world.chance(0.3) ? this::cutOneOff : faults::any);
    often(5_000, () -> deploy(world.anyOf(PROGRAMS)));
    often(1_000, () -> seed(world.anyOf(releases), () -> {}));
    often(4_000, () -> pin(world.anyOf(releases)));
    often(10_000, () -> unpin(world.anyOf(releases)));
    often(15_000, () -> revoke(world.anyOf(releases)));
    often(4_000, this::expire);
    if (world.chance(0.5)) {
      often(4_000, this::retire);
    }
    often(500, () -> fetch(world.anyOf(releases)));
    watchFor(STORM_MS);
    tools.rough = false;
    calm();
    watchFor(10_000);
    releases.forEach(this::fetch);
    watchFor(1_000);
    return new Totals(pins, revocations, drops, refusedFetches);
  }

  private void often(long meanGapMs, Runnable action) {
    for (long atMs = world.random.nextLong(2 * meanGapMs);
        atMs < STORM_MS;
        atMs += 1 + world.random.nextLong(2 * meanGapMs)) {
      world.after(atMs, action);
    }
  }

  private void cutOneOff() {
    faults.healNetwork();
    faults.cutOff(List.of(world.anyOf(nodes)));
    world.after(world.random.nextLong(8_000), faults::healNetwork);
  }

  private void calm() {
    faults.endAll();
    await(() -> nodes.stream().allMatch(SimNode::isReady));
  }

  private void await(BooleanSupplier condition) {
    for (long endMs = world.nowMs() + PATIENCE_MS; !condition.getAsBoolean(); watchFor(100)) {
      check(world.nowMs() < endMs, () -> "a node is not ready long after the faults ended");
    }
  }

  /** No build is dropped by a vote that a command's promise forbids. */
  private void watchFor(long ms) {
    for (long atMs = 0; atMs < ms; atMs += 100) {
      world.runFor(100);
      for (SimService service : services()) {
        owed.forEach(
            (build, why) ->
                check(
                    doomed.contains(build) || service.epochOf(build.fingerprint()) <= build.epoch(),
                    () -> why));
      }
    }
  }

  /** A program's next release begins only once its last one has been saved. */
  private void deploy(String program) {
    SimRelease last = begun.get(program);
    if (last == null || last.equals(newest.get(program))) {
      long version = 1 + releases.stream().filter(each -> each.program.equals(program)).count();
      String name = hasBareVersions ? "v" + version : "team/" + program + ":1." + version;
      last =
          new SimRelease(
              scope, program, hasLauncher ? LAUNCHER : program, agent, name, (int) version);
      releases.add(last);
      begun.put(program, last);
    }
    SimRelease release = last;
    seed(
        release,
        () -> {
          if (release.equals(begun.get(program))) {
            newest.put(program, release);
          }
        });
  }

  /** Some seeders reach only one node, and end without a saving. */
  private void seed(SimRelease release, Runnable then) {
    Hash build = world.anyOf(release.builds);
    SimNode near = world.anyOf(nodes);
    boolean isAlone = agent == Agent.NAMED && world.chance(0.2);
    Predicate<SimNode> isReached = node -> !isAlone || node.equals(near);
    long epoch = near.inspect().build(build).id().epoch();
    long atS = 1 + world.nowMs() / 1_000;
    List<Note> traits = List.of(release.traits(atS));
    List<Publish> steps = new ArrayList<>();
    if (!release.name.isEmpty() && !isAlone) {
      steps.add(
          SimTools.publishOf(build, epoch, List.of(new Note(Note.Kind.NAME, release.name, atS))));
    }
    steps.add(
        withCode(SimTools.publishOf(build, epoch, agent == Agent.EARLIER ? List.of() : traits)));
    if (agent == Agent.EARLIER) {
      steps.add(SimTools.publishOf(build, epoch, traits));
    }
    tools.inTurn(
        steps,
        (publish, next) -> tools.save(publish, isReached, SimTools.ATTEMPTS, next),
        () -> {
          world.trace("%s has saved %.8s in epoch %d".formatted(release, build, epoch));
          if (!doomed.contains(new BuildId(build, epoch))) {
            release.told.add(build);
            then.run();
          }
        });
  }

  private Publish withCode(Publish notes) {
    Chunk code = Chunk.of(new byte[] {(byte) world.random.nextInt()});
    Entry entry = Entry.of(new Label(notes.fingerprint(), "r", "", 1, 1), code.hash(), List.of());
    return new Publish(
        notes.fingerprint(),
        notes.epoch(),
        Stream.concat(Stream.of(entry), notes.entries().stream()).toList(),
        Stream.concat(Stream.of(code), notes.chunks().stream()).toList());
  }

  /** The fingerprint of a build that has told of the release, or its name. */
  private String wordFor(SimRelease release, boolean mayBeDigits) {
    List<Hash> told = release.builds.stream().filter(release.told::contains).toList();
    boolean isDigits = release.name.isEmpty() || (mayBeDigits && world.chance(0.5));
    return told.isEmpty() ? "none" : isDigits ? world.anyOf(told).toString() : release.name;
  }

  /** Whether they tell of this release. With a bare version, the name may mean another's. */
  private static boolean areOf(SimRelease release, List<Build> builds) {
    return builds.stream()
        .anyMatch(
            build ->
                release.builds.contains(build.fingerprint()) && !build.notes().code().isEmpty());
  }

  private void pin(SimRelease release) {
    int unpinSteps = release.unpinSteps;
    String word = wordFor(release, /* mayBeDigits= */ true);
    tools.survey(
        /* needsAll= */ false,
        choices -> {
          List<Build> builds = choices.toPin(word);
          tools.inTurn(
              builds,
              (build, next) -> change(build, build.notes().pin(), next),
              () -> {
                pins++;
                world.trace("the pin of " + release + " has succeeded");
                release.isPinned |=
                    areOf(release, builds)
                        && unpinSteps == release.unpinSteps
                        && unpinSteps % 2 == 0;
              });
        });
  }

  /** One that fails may still take effect, so the model takes it for one that runs on. */
  private void unpin(SimRelease release) {
    String word = wordFor(release, /* mayBeDigits= */ true);
    if (release.unpinSteps % 2 == 1 || hasBareVersions) {
      return;
    }
    release.unpinSteps++;
    release.isPinned = false;
    world.trace("an unpin of " + release + " begins");
    tools.survey(
        /* needsAll= */ false,
        choices ->
            tools.inTurn(
                choices.toPin(word),
                (build, next) -> change(build, build.notes().unpin(choices.cluster()), next),
                () -> release.unpinSteps++));
  }

  private void change(Build build, Note pin, Runnable then) {
    if (build.bytes() > 0) {
      tools.inTurn(
          BuildNotes.change(pin),
          (note, next) ->
              tools.save(
                  SimTools.publishOf(build.fingerprint(), build.epoch(), List.of(note)), next),
          then);
    }
  }

  private void revoke(SimRelease wanted) {
    String word = wordFor(wanted, /* mayBeDigits= */ false);
    tools.survey(
        /* needsAll= */ false,
        choices -> {
          List<Build> builds = choices.toRevoke(word);
          List<SimRelease> taken = releases.stream().filter(each -> areOf(each, builds)).toList();
          check(taken.size() < 2, () -> "one revoke takes " + taken);
          List<Hash> all = new ArrayList<>(builds.stream().map(Build::fingerprint).toList());
          all.addAll(choices.standInsToRevoke(word).stream().sorted().toList());
          // What has told nothing of its code may be of any release with the name.
          boolean isTold = builds.stream().noneMatch(build -> build.notes().code().isEmpty());
          releases.stream()
              .filter(each -> taken.contains(each) || (!isTold && each.name.equals(word)))
              .forEach(each -> each.mayBeRevoked = true);
          tools.inTurn(
              all,
              (each, next) ->
                  tools.save(SimTools.publishOf(each, 0, List.of(Revocation.NOTE)), next),
              () -> {
                revocations++;
                world.trace("the revocation of " + taken + " has succeeded");
                taken.forEach(each -> each.isRevoked = true);
              });
        });
  }

  /** The code of an earlier agent comes before what tells its release. */
  private void fetch(SimRelease release) {
    for (Hash build : release.builds) {
      boolean isRevoked =
          release.isRevoked && (agent != Agent.EARLIER || release.told.contains(build));
      tools.sendToAll(
          new Request.FetchRoutine(build, "r", "", 10),
          answer -> {
            if (answer instanceof Answer.Found found && !found.truncated()) {
              check(
                  !isRevoked || found.entries().isEmpty(),
                  () -> "%.8s of the revoked %s is served".formatted(build, release));
            } else if (answer instanceof Answer.Refused refused
                && refused.reason() == Answer.Reason.INVALID) {
              refusedFetches++;
              check(release.mayBeRevoked, () -> "nobody has revoked " + release);
            }
          });
    }
  }

  private void retire() {
    tools.survey(/* needsAll= */ true, choices -> drop(choices.toRetire(), Set.of()));
  }

  /** It owes the releases that were the newest when it began, and that none may have followed. */
  private void expire() {
    Set<SimRelease> owed = new HashSet<>(newest.values());
    tools.survey(
        /* needsAll= */ true,
        choices -> {
          owed.retainAll(begun.values());
          drop(choices.toExpire(world.nowMs()), owed);
        });
  }

  private void drop(List<Build> chosen, Set<SimRelease> newestReleases) {
    tools.inTurn(chosen, (build, next) -> drop(build, newestReleases, next), () -> {});
  }

  private void drop(Build chosen, Set<SimRelease> newestReleases, Runnable next) {
    Hash build = chosen.fingerprint();
    SimRelease release =
        releases.stream().filter(each -> each.builds.contains(build)).findAny().orElseThrow();
    boolean isTold = release.told.contains(build) && !chosen.notes().code().isEmpty();
    SimRetirer retirer = new SimRetirer(world, build, tools::sendToAll);
    retirer.onVote =
        () -> {
          BuildId ending = new BuildId(build, retirer.attempt.epoch());
          String what = "%.8s of %s is dropped".formatted(build, release);
          world.trace("a vote whether " + what);
          if (isTold && release.isPinned) {
            owed.put(ending, what + " though it is pinned");
          } else if (isTold && newestReleases.contains(release)) {
            owed.put(ending, what + " though it is its program's newest");
          } else {
            doomed.add(ending);
            release.told.remove(build);
          }
        };
    retirer.onOutcome =
        state -> {
          drops += state == RetireAttempt.State.RETIRED ? 1 : 0;
          next.run();
        };
    retirer.start(SimCanary.RETIRE_MS);
  }

  @Override
  public void close() {
    services.forEach(SimService::close);
  }
}
