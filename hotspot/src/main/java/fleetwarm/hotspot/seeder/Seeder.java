package fleetwarm.hotspot.seeder;

import fleetwarm.claims.Ledger;
import fleetwarm.client.ProfileStore;
import fleetwarm.hotspot.claims.JvmClaims;
import fleetwarm.hotspot.contexts.Contexts;
import fleetwarm.hotspot.fingerprint.Fingerprint;
import fleetwarm.hotspot.heat.HeatMap;
import fleetwarm.hotspot.heat.Survey;
import fleetwarm.hotspot.machine.CpuTime;
import fleetwarm.hotspot.memory.HeapSizing;
import fleetwarm.hotspot.memory.MemoryBudget;
import fleetwarm.hotspot.names.World;
import fleetwarm.hotspot.record.Steering;
import fleetwarm.hotspot.role.Role;
import fleetwarm.hotspot.role.Standing;
import fleetwarm.hotspot.seeder.CompilePlan.Stage;
import fleetwarm.hotspot.vm.Loaders;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmLoader;
import fleetwarm.protocol.Run.State;
import fleetwarm.sharing.Division;
import fleetwarm.sharing.Grade;
import fleetwarm.sharing.Observer;
import fleetwarm.sharing.Sharing;
import fleetwarm.sharing.cli.Evidence;
import java.io.PrintStream;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/**
 * Publishes what C2 compiles, and again when C2 replaces it. It takes no code from the cache: a
 * method that runs shared code collects no profile, and its callers would be compiled the worse.
 */
public final class Seeder implements Role, Observer<World> {
  /**
   * How a seeder is set up.
   *
   * @param awaitsOperator whether it has a name, and no evidence but the operator's word
   */
  public record Setup(
      List<String> publicPatterns,
      Fingerprint build,
      Evidence evidence,
      boolean awaitsOperator,
      Division division,
      ProfileStore profileStore,
      PrintStream log,
      Standing standing,
      MemoryBudget budget) {}

  private static final long REPORT_NS = 250_000_000;
  private static final long LONGEST_STOP_NS = 30_000_000_000L;
  private static final String STOPPED = "its compilers have stopped, as the code cache is full";
  private static final int MAX_LISTED = 40;
  private static final long SAVE_MS = 20_000;
  private static final long LAST_COMPILES_MS = 120_000;
  private static final long LAST_RECORD_MS = 1_000;
  private static final long SAVE_AFTER_SIGNAL_MS = 3_000;
  private static final long COMPILES_AFTER_SIGNAL_MS = 3_000;
  private static final long LAST_WORD_MS = 1_000;
  private static final long SIGNAL_CHECK_MS = 100;

  private final Setup setup;
  private final Sharing<World> sharing;
  private final Standing standing;
  private final CompileReader reader;
  private final Thread thread;
  private final Witness witness;
  private final ChildJvms children;
  private final MemoryGuard guard;
  private final Ending ending = new Ending();
  private final Survey survey = new Survey();
  private final BitSet unsaved = new BitSet();
  private final BitSet published = new BitSet();
  private int serviceMethods;
  private int leftToOthers;
  private boolean seeksTraffic;
  private boolean askedToDrain;
  private boolean hasLastMap;
  private long compiledAtNs = System.nanoTime();
  private long nextReportNs = System.nanoTime();

  public Seeder(Setup setup, Sharing.Wiring wiring) {
    this.setup = setup;
    standing = setup.standing;
    World unread = new World(new Vm(new Loaders()));
    sharing =
        Sharing.start(
            Ledger.ofLastingClaims(unread, new JvmClaims()), this, wiring, System.nanoTime());
    reader = new CompileReader(setup, wiring.wake());
    thread = new Thread(reader, "fleetwarm-reader");
    thread.setDaemon(true);
    thread.start();
    witness = new Witness(setup.evidence, setup.log, sharing, standing);
    children = new ChildJvms(/* countsOtherGroups= */ setup.evidence.isBatch());
    guard = new MemoryGuard(setup.budget, this, standing);
  }

  @Override
  public Sharing<World> sharing() {
    return sharing;
  }

  @Override
  public Output output() {
    seeksTraffic = true;
    return new Output(
        serviceMethods == 0 ? 0 : serviceMethods + reader.passedOver,
        !isAllSaved()
            || Steering.backlog() > 0
            || Steering.isStopped()
            || reader.stage != Stage.DONE
            || setup.profileStore.isBusy(),
        reader.hasSeenTraffic,
        reader.activity.samples());
  }

  @Override
  public boolean keepsC2Waiting() {
    return reader.stage == Stage.PROFILING;
  }

  @Override
  public boolean isSlow() {
    Stage stage = reader.stage;
    return stage.lacksHotCode() || (stage == Stage.LUKEWARM && reader.isThrough);
  }

  @Override
  public void hasHadTraffic() {
    seeksTraffic = false;
    children.ignoreOtherGroups();
  }

  @Override
  public long work(long nowNs) {
    for (boolean more = true; more; ) {
      more = sharing.work(nowNs);
    }
    // Read first, so that the entries of that drain are published by the time it counts.
    boolean isDrained = askedToDrain && !reader.drains;
    for (CompileReader.Finished next = reader.poll(); next != null; next = reader.poll()) {
      publish(next, nowNs);
    }
    if (nowNs - nextReportNs >= 0) {
      nextReportNs = nowNs + REPORT_NS;
      sharing.shrink();
      checkHealth(nowNs);
      if (standing.isOpen() && !setup.evidence.source().isEmpty()) {
        children.watch(nowNs);
      }
      if (thread.isAlive() && !reader.isFinishing()) {
        publishMap(/* isLast= */ isDrained && !hasLastMap, nowNs);
        hasLastMap |= isDrained;
        if (sharing.startOverIfRetired()) {
          startOver();
        } else {
          advance(witness.listen(), isDrained);
        }
      }
    }
    boolean samples = seeksTraffic && reader.stage.hasHadAllHot() && !standing.hasGivenUp();
    long pauseNs =
        Math.min(nextReportNs - nowNs, survey.work(samples ? reader.activity : null, nowNs));
    return Math.min(pauseNs, guard.work(System.nanoTime()));
  }

  /** A chosen seeder mostly gets no evidence, and would keep its place for good. */
  private void checkHealth(long nowNs) {
    compiledAtNs = Steering.isStopped() ? compiledAtNs : nowNs;
    if (!standing.isOpen()) {
      return;
    }
    if (reader.starved) {
      standing.giveUp("the heap was full. Give the seeder a larger one");
    } else if (!thread.isAlive() && !reader.isFinishing() && !reader.starved) {
      standing.giveUp("the thread that reads C2's code has ended");
    } else if (nowNs - compiledAtNs > LONGEST_STOP_NS) {
      standing.reach(State.FAILED, STOPPED);
    }
  }

  /** What is saved is not kept here, so C2 must make it all again. */
  private void startOver() {
    setup.log.println("fleetwarm: the build was retired, so this seeder compiles its code again");
    reader.startsOver = true;
    published.clear();
    setup.division.forget();
    serviceMethods = 0;
    unsaved.clear();
    survey.forgetMaps();
    askedToDrain = false;
    hasLastMap = false;
    standing.startOver();
  }

  /** With evidence, C2 compiles all that is hot. When that is saved, the final note follows. */
  private void advance(String evidence, boolean isDrained) {
    boolean isSaved = isAllSaved();
    if (evidence.isEmpty() || !standing.isOpen()) {
      return;
    }
    if (Steering.isStopped()) {
      standing.reach(State.FAILED, STOPPED);
    } else if (!askedToDrain && !reader.drains) {
      askedToDrain = true;
      children.ignoreOtherGroups();
      reader.drains = true;
    } else if (isDrained && isSaved && !setup.profileStore.isBusy()) {
      reportFinal(evidence, children.runningCpuNs());
    } else if (sharing.hasLostPublishes()) {
      standing.reach(State.FAILED, "not all of its code could be saved");
    }
  }

  /** A pack starts with the hottest entries, and a boot needs first what was compiled first. */
  private void publish(CompileReader.Finished finished, long nowNs) {
    String routine = finished.entry().routine().toString();
    int number = sharing.number(routine);
    if (published.get(number)
        || sharing.bestGrade(number) == Grade.NONE
        || setup.division.isWanted(routine, finished.anyCodeWillDo())) {
      int grade = Math.max(Grade.FULL, sharing.bestGrade(number) + 1);
      long hotness = setup.division.hotness(finished.place());
      sharing.publish(number, finished.entry(), grade, hotness, nowNs);
      setup.division.countPublished();
      unsaved.set(number);
    } else {
      leftToOthers++;
    }
    if (!published.get(number) && !finished.entry().routine().loader().equals(VmLoader.BOOT)) {
      serviceMethods++;
    }
    published.set(number);
    standing.madeCode();
    survey.add(finished.compileId(), finished.entry().image().symbols()[0]);
  }

  /**
   * A map comes first in a pack, as it says where the code is to go in. One from before all hot
   * code is there would call the rest of that cold.
   */
  private void publishMap(boolean isLast, long nowNs) {
    HeatMap map = reader.stage.lacksHotCode() ? null : survey.draw(isLast);
    if (map != null) {
      reader.profileWriter.hear(map);
      int number = sharing.number(HeatMap.ROUTINE);
      int grade = Math.max(Grade.FULL, sharing.bestGrade(number) + 1);
      sharing.publish(number, map, grade, Integer.MAX_VALUE, nowNs);
      unsaved.set(number);
    }
  }

  private boolean isAllSaved() {
    for (int number = unsaved.nextSetBit(0); number >= 0; number = unsaved.nextSetBit(number + 1)) {
      unsaved.set(number, !sharing.isSaved(number));
    }
    return unsaved.isEmpty();
  }

  @Override
  public void finish(Exit exit) throws InterruptedException {
    children.ignoreOtherGroups();
    boolean succeeds = ending.isSuccess(exit);
    boolean leaves = succeeds && setup.evidence.mayBeAnotherProgram();
    String evidence = "";
    if (leaves) {
      standing.reach(State.LEFT, setup.evidence.source());
    } else {
      evidence = lastEvidence(succeeds);
    }
    witness.close();
    boolean owesCode = evidence.isEmpty() ? reader.stage.lacksHotCode() : !standing.isSeeded();
    reader.isCutShort = evidence.isEmpty() && owesCode && (leaves || !succeeds);
    if (reader.isCutShort && keepsC2Waiting()) {
      setup.division.disown();
    }
    compileTheRest(owesCode ? COMPILES_AFTER_SIGNAL_MS : 0);
    work(System.nanoTime());
    publishMap(/* isLast= */ true, System.nanoTime());
    boolean hasFailed = !succeeds && !ending.isSignalled();
    boolean isComplete =
        !hasFailed && reader.complete && !reader.isCutShort && reader.sawServiceCode;
    if (succeeds && owesCode && evidence.isEmpty() && !reader.complete && !standing.hasGivenUp()) {
      setup.log.println("fleetwarm: this seeder ends before all that is hot is compiled");
    }
    long savingNs = System.nanoTime();
    String problem = save(savingNs);
    if (isComplete && isAllSaved()) {
      standing.completed();
    }
    if (!problem.isEmpty()) {
      setup.log.println("fleetwarm: not all code was saved: " + problem);
    }
    while (problem.isEmpty()
        && setup.profileStore.isBusy()
        && msSince(savingNs) < SAVE_AFTER_SIGNAL_MS) {
      Thread.sleep(guardedMs());
    }
    if (!evidence.isEmpty()) {
      while (succeeds && ending.areHooksRunning()) {
        Thread.sleep(guardedMs());
      }
      conclude(evidence);
      save(problem.isEmpty() ? System.nanoTime() : savingNs);
    }
  }

  /** Gives "" if the run has none. The command of --while may have stopped the service itself. */
  private String lastEvidence(boolean succeeds) throws InterruptedException {
    for (long startNs = System.nanoTime();
        witness.isUndecided() && msSince(startNs) < LAST_WORD_MS; ) {
      Thread.sleep(guardedMs());
    }
    String evidence =
        succeeds && setup.evidence.isBatch() ? setup.evidence.source() : witness.listen();
    if (evidence.isEmpty()) {
      standing.reach(State.ENDED, setup.evidence.source());
    } else if (!succeeds && !ending.isSignalled()) {
      standing.reach(State.FAILED, "it failed before its code was saved");
    }
    return evidence;
  }

  private void conclude(String evidence) {
    if (!reader.complete && (!askedToDrain || reader.drains)) {
      standing.reach(State.FAILED, "it ended before all that is hot was compiled");
    } else if (!isAllSaved()) {
      standing.reach(State.FAILED, "it ended before all of its code was saved");
    } else if (setup.evidence.isBatch() && !reader.sawServiceCode) {
      standing.reach(State.FAILED, "it exited with 0, but none of its own code was hot");
    } else {
      reportFinal(evidence, children.allCpuNs());
    }
  }

  private void reportFinal(String evidence, long otherJvmsNs) {
    if (otherJvmsNs >= (reader.sawServiceCode ? CpuTime.ofProcessNs() : 0)) {
      standing.reach(
          State.FAILED,
          "it has started another JVM, which has done most of the work and runs as plain java."
              + " Run the service in the first JVM, or start the other one with fleetwarm");
    } else {
      standing.reach(State.SEEDED, evidence);
    }
  }

  private void compileTheRest(long afterSignalMs) throws InterruptedException {
    long startNs = System.nanoTime();
    if (afterSignalMs > 0 || !ending.isSignalled()) {
      reader.finish(LAST_COMPILES_MS);
    }
    while (thread.isAlive()
        && msSince(startNs) < (ending.isSignalled() ? afterSignalMs : LAST_COMPILES_MS)) {
      thread.join(guardedMs());
      work(System.nanoTime()); // Entries wait on the service's heap until they are published.
    }
    reader.finish(0);
    thread.join(LAST_RECORD_MS);
  }

  /** Returns what is not saved, or "". A signal that comes meanwhile shortens the wait too. */
  private String save(long sinceNs) throws InterruptedException {
    while (true) {
      var unused = guardedMs();
      long askedNs = System.nanoTime();
      String problem = sharing.save(SIGNAL_CHECK_MS);
      boolean isFinal = problem.isEmpty() || msSince(askedNs) < SIGNAL_CHECK_MS / 2;
      if (isFinal || msSince(sinceNs) >= (ending.isSignalled() ? SAVE_AFTER_SIGNAL_MS : SAVE_MS)) {
        return problem;
      }
    }
  }

  /** Gives the guard its turn in the exit, and returns how long the next wait may be. */
  private long guardedMs() {
    return Math.clamp(guard.work(System.nanoTime()) / 1_000_000, 1, SIGNAL_CHECK_MS);
  }

  private static long msSince(long startNs) {
    return (System.nanoTime() - startNs) / 1_000_000;
  }

  @Override
  public String explain(String filter) {
    return ("This seeder has published " + published.cardinality() + " methods, of which ")
        + (unsaved.cardinality() + " are not saved yet.\n")
        + (filter.isEmpty() ? "" : listPublished(filter))
        + reader.refusals.explain(filter);
  }

  private String listPublished(String filter) {
    StringBuilder text = new StringBuilder();
    int listed = 0;
    for (int number = published.nextSetBit(0);
        number >= 0 && listed < MAX_LISTED;
        number = published.nextSetBit(number + 1)) {
      String routine = sharing.routine(number);
      if (routine.contains(filter)) {
        listed++;
        text.append(routine).append("\n  is published\n");
      }
    }
    return text.toString();
  }

  @Override
  public void addStatistics(Map<String, Number> statistics) {
    reader.refusals.addTo(statistics);
    reader.heir.addStatistics(statistics);
    Contexts.addStatistics(statistics);
    statistics.put("compiled_locally", reader.compiles.get());
    statistics.put("left_to_other_seeders", leftToOthers);
    statistics.put("capture_ms", reader.busyNs.get() / 1e6);
  }

  @Override
  public void close() {
    witness.close();
    setup.profileStore.close();
    reader.finish(0);
    HeapSizing.letGo();
  }
}
