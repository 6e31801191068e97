package fleetwarm.lab.faults;

import static java.util.Objects.requireNonNull;

import fleetwarm.lab.measure.Loopback;
import fleetwarm.lab.measure.Nodes;
import fleetwarm.lab.support.Folders;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Makes local nodes fail, one step after another, and waits until all are ready in between. The
 * seed fixes the order, the victims, the damage and the pauses.
 */
final class Schedule {
  private interface Action {
    void apply(int node) throws IOException, InterruptedException;
  }

  /** Longer than a listening node needs to become ready, if it wrongly thinks that it may. */
  private static final int AMBUSH_MS = 8_000;

  /** How long an old disk that already serves may take to catch up, once its peers are back. */
  private static final long CONFIRM_US = 2_000_000;

  private final Nodes nodes;
  private final @Nullable LinkFaults links;
  private final Load load;
  private final Recorder recorder;
  private final Replays replays;
  private final Random random;
  private final int minority;

  /** {@code links} is needed only by the steps that say so. */
  Schedule(
      Nodes nodes,
      @Nullable LinkFaults links,
      Load load,
      Recorder recorder,
      Replays replays,
      long seed) {
    this.nodes = nodes;
    this.links = links;
    this.load = load;
    this.recorder = recorder;
    this.replays = replays;
    random = new Random(seed);
    minority = nodes.count() / 2;
  }

  void run(List<Step> steps) throws Exception {
    List<Step> order = new ArrayList<>(steps);
    Collections.shuffle(order, random);
    for (Step step : order) {
      linger();
      List<Integer> all = new ArrayList<>(IntStream.range(0, nodes.count()).boxed().toList());
      Collections.shuffle(all, random);
      System.out.println("  " + step);
      run(step, all);
      awaitReady();
    }
    linger();
  }

  private void run(Step step, List<Integer> all) throws Exception {
    List<Integer> few = all.subList(0, minority);
    Crew.Job instance = () -> replays.runOne(nodes.cache(), recorder);
    switch (step) {
      case KILL -> crash(step, few, nodes::kill, this::linger);
      case PAUSE -> pause(step, few, this::linger);
      case EMPTY_DISK -> crash(step, few, nodes::wipe, this::linger);
      case OLD_DISK -> {
        Action restore = backUp(few);
        linger();
        crash(step, few, restore, this::linger);
      }
      case DAMAGED_DISK -> crash(step, few, this::damage, this::linger);
      case WIPE_EACH -> {
        for (int node : all) {
          crash(step, List.of(node), nodes::wipe, () -> {});
          awaitReady();
        }
      }
      case KILL_MAJORITY -> crash(step, all.subList(0, minority + 1), nodes::kill, this::linger);
      case KILL_ALL -> crash(step, all, nodes::kill, instance);
      case PAUSE_ALL -> pause(step, all, instance);
      case AMBUSH_EMPTY -> ambush(step, all, () -> nodes::wipe);
      case AMBUSH_DAMAGED -> ambush(step, all, () -> this::damage);
      case AMBUSH_OLD -> ambushWithAnOldDisk(all);
      case POWER_CUT -> powerCut(few, all.subList(minority, all.size()));
      case PAUSE_RETIRE -> {
        int savedBefore = load.savedSoFar();
        pause(step, few, load::awaitRetire);
        linger();
        load.fetchRetiredBuild(savedBefore);
      }
      case TWIN -> requireNonNull(links).twin(all.get(minority), few);
      case SLOW_MINORITY -> requireNonNull(links).slowMinority(few);
      case SLOW_ALL -> {
        requireNonNull(links).slowAll(all, 200);
        links.slowAll(all, 800);
      }
    }
  }

  /** The node lacks its data until the other holders are back, though it says that it is ready. */
  private void ambushWithAnOldDisk(List<Integer> all) throws Exception {
    List<Integer> loser = all.subList(minority, minority + 1);
    long[] restoredUs = new long[1];
    ambush(
        Step.AMBUSH_OLD,
        all,
        () -> {
          Action restore = backUp(loser);
          return node -> {
            restoredUs[0] = recorder.nowUs();
            restore.apply(node);
          };
        });
    recorder.add(new Event.Fault(restoredUs[0], restoredUs[0], recorder.nowUs(), "OLD", loser));
    awaitReady();
    recorder.add(new Event.Doubt(restoredUs[0], recorder.nowUs() + CONFIRM_US, true));
  }

  private void powerCut(List<Integer> late, List<Integer> prompt) throws Exception {
    long startUs = recorder.nowUs();
    crash(
        Step.POWER_CUT,
        late,
        nodes::kill,
        () -> {
          crash(Step.POWER_CUT, prompt, nodes::kill, this::linger);
          long restartedUs = recorder.nowUs();
          await(prompt, Loopback::isReady);
          Thread.sleep(AMBUSH_MS);
          recorder.add(new Event.Unconfirmed(restartedUs, recorder.nowUs()));
        });
    awaitReady();
    recorder.add(new Event.Doubt(startUs, recorder.nowUs(), false));
  }

  /** Copies the victims' disks, and returns the action that puts a copy back. */
  private Action backUp(List<Integer> victims) throws Exception {
    Map<Integer, Map<String, byte[]>> copies = new HashMap<>();
    Crew.Job copy = () -> apply(victims, node -> copies.put(node, Folders.read(nodes.data(node))));
    pause(Step.PAUSE, victims, copy);
    return node -> {
      nodes.kill(node);
      Disks.restore(nodes.data(node), copies.getOrDefault(node, Map.of()));
    };
  }

  /**
   * Entries are saved on a bare majority while the others are down. Then one of that majority loses
   * its disk and the rest of it pauses. The nodes that run are a majority, and none of them has
   * those entries: they must not say "absent".
   */
  private void ambush(Step step, List<Integer> all, Callable<Action> prepare) throws Exception {
    List<Integer> stale = all.subList(0, minority);
    List<Integer> loser = all.subList(minority, minority + 1);
    List<Integer> witnesses = all.subList(minority + 1, all.size());
    long startUs = recorder.nowUs();
    apply(stale, nodes::kill);
    long struckUs = recorder.nowUs();
    Action loseDisk = prepare.call();
    linger();
    pause(
        step,
        witnesses,
        () -> {
          crash(step, loser, loseDisk, () -> {});
          recorder.add(new Event.Fault(startUs, struckUs, recorder.nowUs(), step.name(), stale));
          apply(stale, nodes::startIfDead);
          await(all.subList(0, minority + 1), Loopback::isLive);
          Thread.sleep(AMBUSH_MS);
        });
  }

  private void crash(Step step, List<Integer> victims, Action strike, Crew.Job meanwhile)
      throws Exception {
    fault(step, victims, strike, meanwhile);
    apply(victims, nodes::startIfDead);
  }

  private void pause(Step step, List<Integer> victims, Crew.Job meanwhile) throws Exception {
    fault(step, victims, node -> nodes.signal(node, "STOP"), meanwhile);
    apply(victims, node -> nodes.signal(node, "CONT"));
  }

  private void fault(Step step, List<Integer> victims, Action strike, Crew.Job meanwhile)
      throws Exception {
    long startUs = recorder.nowUs();
    apply(victims, strike);
    long struckUs = recorder.nowUs();
    meanwhile.run();
    recorder.add(new Event.Fault(startUs, struckUs, recorder.nowUs(), step.name(), victims));
  }

  private void damage(int node) throws IOException, InterruptedException {
    nodes.kill(node);
    System.out.println("    node " + node + ": " + Disks.damage(nodes.data(node), random));
  }

  private void awaitReady() throws InterruptedException {
    await(IntStream.range(0, nodes.count()).boxed().toList(), Loopback::isReady);
  }

  private void await(List<Integer> awaited, Predicate<String> isBack) throws InterruptedException {
    Comeback.await(nodes.cache(), awaited, isBack, nodes::isRunning);
  }

  /** Sometimes shorter than the product's timeouts, and sometimes longer. */
  private void linger() throws InterruptedException {
    Thread.sleep(1_000 + random.nextInt(3_000));
  }

  private static void apply(List<Integer> victims, Action action)
      throws IOException, InterruptedException {
    for (int node : victims) {
      action.apply(node);
    }
  }
}
