package fleetwarm.hotspot.seeder;

import fleetwarm.claims.Ledger;
import fleetwarm.hotspot.claims.JvmClaims;
import fleetwarm.hotspot.fingerprint.Fingerprint;
import fleetwarm.hotspot.names.World;
import fleetwarm.hotspot.record.Steering;
import fleetwarm.hotspot.role.Role;
import fleetwarm.hotspot.vm.Loaders;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmCompilers;
import fleetwarm.hotspot.wire.ServiceSockets;
import fleetwarm.protocol.Note;
import fleetwarm.sharing.Grade;
import fleetwarm.sharing.Observer;
import fleetwarm.sharing.Sharing;
import java.io.PrintStream;
import java.lang.instrument.Instrumentation;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Publishes what C2 compiles, and again when C2 replaces it. It takes no code from the cache: a
 * method that runs shared code collects no profile, and its callers would be compiled the worse.
 */
public final class Seeder implements Role {
  /** How a seeder is set up. It tells {@code unable} why it can publish nothing, on any thread. */
  public record Setup(
      Instrumentation instrumentation,
      List<String> publicPatterns,
      Fingerprint build,
      PrintStream log,
      Consumer<String> unable) {}

  private static final long REPORT_NS = 250_000_000;
  private static final int MAX_LISTED = 40;
  private static final long SAVE_MS = 20_000;
  private static final long LAST_COMPILES_MS = 120_000;
  private static final long LAST_RECORD_MS = 1_000;
  private static final long SAVE_AFTER_SIGNAL_MS = 3_000;
  private static final long SIGNAL_CHECK_MS = 100;

  private final Setup setup;
  private final Sharing<World> sharing;
  private final Reader reader;
  private final Thread thread;
  private final Traffic traffic = new Traffic(System.nanoTime());
  private final ServiceThreads threads = new ServiceThreads();
  private final EndedThreads endedThreads = new EndedThreads();
  private final ServiceSockets sockets = new ServiceSockets();
  private final Ending ending = new Ending();
  private final Eagerness eagerness = new Eagerness();
  private final BitSet unsaved = new BitSet();
  private final BitSet published = new BitSet();
  private Maturity maturity = new Maturity();
  private long ticksBefore;
  private long servedBeforeNs;
  private double matureShare;
  private boolean socketsHadInput;
  private boolean socketsEverHadInput;
  private boolean isSeeded;
  private boolean gaveUp;
  private long nextReportNs = System.nanoTime();

  public Seeder(Setup setup, Sharing.Wiring wiring) {
    this.setup = setup;
    World unread = new World(new Vm(new Loaders()));
    sharing =
        Sharing.start(
            Ledger.ofLastingClaims(unread, new JvmClaims()),
            new Observer<>() {},
            wiring,
            System.nanoTime());
    reader = new Reader(setup, wiring.wake());
    thread = new Thread(reader, "fleetwarm-reader");
    thread.setDaemon(true);
    thread.start();
  }

  @Override
  public Sharing<World> sharing() {
    return sharing;
  }

  @Override
  public long work(long nowNs) {
    for (boolean more = true; more; ) {
      more = sharing.work(nowNs);
    }
    for (Reader.Finished next = reader.poll(); next != null; next = reader.poll()) {
      publish(next, nowNs);
    }
    if (nowNs - nextReportNs >= 0) {
      nextReportNs = nowNs + REPORT_NS;
      sharing.shrink();
      if (reader.starved && !gaveUp && !isSeeded) {
        gaveUp = true;
        setup.unable().accept("the heap was full");
      }
      eagerness.consider(Reader.isC2Busy(), maturity.cpuNs());
      if (thread.isAlive() && !reader.isFinishing() && sharing.startOverIfRetired()) {
        startOver();
      }
      measure(nowNs);
      report(matureShare);
    }
    return nextReportNs - nowNs;
  }

  /** What is saved is not kept here, so C2 must make it all again. */
  private void startOver() {
    setup.log.println("fleetwarm: the build was retired, so this seeder compiles its code again");
    reader.startsOver = true;
    published.clear();
    unsaved.clear();
    maturity = new Maturity();
    ticksBefore = VmCompilers.busyTicks();
    servedBeforeNs = traffic.servedNs();
    matureShare = 0;
    isSeeded = false;
  }

  /** Compiles also cease when the code cache is full, and go unheard when the reader has ended. */
  private void measure(long nowNs) {
    if (thread.isAlive() && !reader.startsOver && !Steering.isStopped() && lookAtTraffic(nowNs)) {
      long servedNs = traffic.servedNs() - servedBeforeNs;
      maturity.compiled(VmCompilers.busyTicks() - ticksBefore, servedNs);
      matureShare = maturity.share(Reader.isC2Busy(), servedNs);
    }
  }

  private boolean lookAtTraffic(long nowNs) {
    List<Traffic.Reading> readings = threads.read(socketsHadInput);
    boolean startedThread = threads.startedOne();
    socketsHadInput = sockets.hadInput(threads.passedInput(), startedThread);
    readings.add(endedThreads.read(socketsHadInput && startedThread));
    socketsEverHadInput |= socketsHadInput;
    return traffic.look(readings, socketsHadInput, nowNs, maturity.cpuNs());
  }

  private void report(double compiledShare) {
    double share = savedShare() * compiledShare;
    isSeeded |= 100 * share >= Note.SEEDED_PERCENT;
    sharing.reportSeeded(share);
  }

  /** A pack starts with the hottest entries, and a boot needs first what was compiled first. */
  private void publish(Reader.Finished finished, long nowNs) {
    int number = sharing.number(finished.entry().routine().toString());
    int grade = Math.max(Grade.FULL, sharing.bestGrade(number) + 1);
    sharing.publish(
        number, finished.entry(), grade, Integer.MAX_VALUE - finished.compileId(), nowNs);
    unsaved.set(number);
    published.set(number);
  }

  private double savedShare() {
    for (int number = unsaved.nextSetBit(0); number >= 0; number = unsaved.nextSetBit(number + 1)) {
      unsaved.set(number, !sharing.isSaved(number));
    }
    return published.isEmpty() || reader.starved
        ? 0
        : 1 - (double) unsaved.cardinality() / published.cardinality();
  }

  /** A program that did work of its own and then succeeded has shown all that it does. */
  @Override
  public void finish(Exit exit) throws InterruptedException {
    boolean succeeds = ending.isSuccess(exit);
    if (!succeeds && !ending.isSignalled() && !socketsEverHadInput) {
      sharing.withdrawSeeded(); // All that it did may have been a long boot.
    }
    compileTheRest();
    work(System.nanoTime());
    long savingNs = System.nanoTime();
    String problem = save(savingNs);
    if (!problem.isEmpty()) {
      setup.log.println("fleetwarm: not all code was saved: " + problem);
    }
    boolean hasWorked = reader.sawServiceCode || traffic.servedNs() > 0;
    if (succeeds && hasWorked) {
      sharing.keepSeeded(); // Not after a signal, which may have cut a long boot short.
    }
    report(succeeds && hasWorked && reader.complete ? 1 : matureShare);
    save(savingNs);
  }

  private void compileTheRest() throws InterruptedException {
    long startNs = System.nanoTime();
    if (!ending.isSignalled()) {
      reader.finish(LAST_COMPILES_MS);
    }
    while (thread.isAlive() && !ending.isSignalled() && msSince(startNs) < LAST_COMPILES_MS) {
      thread.join(SIGNAL_CHECK_MS);
    }
    reader.finish(0);
    thread.join(LAST_RECORD_MS);
  }

  /** Returns what is not saved, or "". A signal that comes meanwhile shortens the wait too. */
  private String save(long sinceNs) throws InterruptedException {
    while (true) {
      long askedNs = System.nanoTime();
      String problem = sharing.save(SIGNAL_CHECK_MS);
      boolean isFinal = problem.isEmpty() || msSince(askedNs) < SIGNAL_CHECK_MS / 2;
      if (isFinal || msSince(sinceNs) >= (ending.isSignalled() ? SAVE_AFTER_SIGNAL_MS : SAVE_MS)) {
        return problem;
      }
    }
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
    statistics.put("compiled_locally", reader.compiles.get());
    statistics.put("capture_ms", reader.busyNs.get() / 1e6);
  }

  @Override
  public void close() {
    reader.finish(0);
  }
}
