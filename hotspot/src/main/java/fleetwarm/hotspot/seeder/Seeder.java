package fleetwarm.hotspot.seeder;

import fleetwarm.claims.Ledger;
import fleetwarm.hotspot.claims.JvmClaims;
import fleetwarm.hotspot.fingerprint.Fingerprint;
import fleetwarm.hotspot.names.World;
import fleetwarm.hotspot.role.Role;
import fleetwarm.hotspot.vm.Loaders;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmCompilers;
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
  private static final long LAST_RECORD_MS = 5_000;

  private final Setup setup;
  private final Sharing<World> sharing;
  private final Reader reader;
  private final Thread thread;
  private final Maturity maturity = new Maturity();
  private final Eagerness eagerness = new Eagerness();
  private final BitSet unsaved = new BitSet();
  private final BitSet published = new BitSet();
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
      if (reader.starved && !gaveUp) {
        gaveUp = true;
        setup.unable().accept("the heap was full");
      }
      eagerness.consider(Reader.isC2Busy(), maturity.cpuNs());
      maturity.compiled(VmCompilers.busyTicks(), maturity.cpuNs());
      sharing.reportSeeded(savedShare() * maturity.share(Reader.isC2Busy(), maturity.cpuNs()));
    }
    return nextReportNs - nowNs;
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

  /** A service that ends by itself has shown all that it does. One that is stopped may not have. */
  @Override
  public void finish(boolean hurried) throws InterruptedException {
    long compilesMs = hurried ? 0 : LAST_COMPILES_MS;
    reader.finish(compilesMs);
    thread.join(compilesMs + LAST_RECORD_MS);
    work(System.nanoTime());
    String problem = sharing.save(SAVE_MS);
    if (!problem.isEmpty()) {
      setup.log.println("fleetwarm: not all code was saved: " + problem);
    }
    sharing.reportSeeded(savedShare() * (hurried ? maturity.share(false, maturity.cpuNs()) : 1));
    sharing.save(SAVE_MS);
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
