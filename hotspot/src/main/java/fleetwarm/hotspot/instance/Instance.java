package fleetwarm.hotspot.instance;

import fleetwarm.claims.Ledger;
import fleetwarm.client.CacheClient;
import fleetwarm.hotspot.claims.JvmClaims;
import fleetwarm.hotspot.names.World;
import fleetwarm.hotspot.seeder.Seeder;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmConfig;
import fleetwarm.protocol.Hash;
import fleetwarm.sharing.ClientTransport;
import fleetwarm.sharing.Sharing;
import fleetwarm.sharing.Transport;
import fleetwarm.sharing.cli.StatisticsFile;
import fleetwarm.sharing.cli.UsageException;
import java.io.File;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.lang.instrument.Instrumentation;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Wires an instance together, on a thread of its own. Whatever fails, the service runs on. */
public final class Instance implements Runnable {
  /**
   * How long the exit of a JVM waits for the gate's thread: usually, for its counts, for a seeder.
   */
  private static final long EXIT_WAIT_MS = 150;

  private static final long STATISTICS_WAIT_MS = 10_000;
  private static final long SEEDER_WAIT_MS = 660_000;

  private final Options options;
  private final Fingerprint fingerprint;
  private final Instrumentation instrumentation;
  private final PrintStream log = System.err;
  private final Thread thread = new Thread(null, this, "fleetwarm-gate", 0, false);
  private final Map<String, Number> statistics = new LinkedHashMap<>();
  private volatile boolean exiting;
  private volatile boolean hurried;
  private volatile boolean usable;

  private Instance(Options options, File engine, Instrumentation instrumentation) {
    this.options = options;
    this.instrumentation = instrumentation;
    fingerprint = new Fingerprint(engine);
  }

  /** Called by the agent, before the service's main method. It returns at once. */
  public static void start(List<String> words, File engine, Instrumentation instrumentation) {
    try {
      Instance instance = new Instance(new Options(words), engine, instrumentation);
      instance.thread.setDaemon(true);
      instance.thread.start();
      Runtime.getRuntime().addShutdownHook(instance.new Exit());
    } catch (UsageException e) {
      System.err.println("fleetwarm: running as plain java: " + e.getMessage());
    }
  }

  @Override
  public void run() {
    try {
      String obstacle = openVm();
      if (obstacle != null) {
        log.println("fleetwarm: running as plain java: " + obstacle);
        return;
      }
      usable = true;
      options.seedOnlyIfAble(log);
      Callable<CacheClient.Config> config = options.cache.config(fingerprint);
      if (config != null) {
        share(new ClientTransport(config, log));
      }
    } catch (RuntimeException | InterruptedException | Error e) {
      log.println("fleetwarm: taking no more shared code: " + e);
    }
  }

  /** Returns why this JVM can take no shared code, or null if it can. */
  private @Nullable String openVm() {
    Module jvmci = ModuleLayer.boot().findModule("jdk.internal.vm.ci").orElse(null);
    if (jvmci == null) {
      return "JVMCI is off: it needs the options in conf/java.options, and no -Xint";
    }
    Vm.open(instrumentation, jvmci);
    return VmConfig.obstacle();
  }

  private void share(Transport transport) throws InterruptedException {
    World world = new World(new Vm(instrumentation));
    Methods methods = new Methods(world, options.seed);
    Sharing<World> sharing =
        Sharing.start(
            new Ledger<>(world, new JvmClaims()),
            methods,
            new Sharing.Wiring(transport, new Wake()),
            System.nanoTime());
    Vm.initializeBoxCaches();
    Gatekeeper gate = new Gatekeeper(world, sharing, methods);
    Role role =
        options.seed
            ? Seeder.start(world.vm, sharing, methods, options.publicPatterns, new Wake(), log)
            : Role.READER;
    Explainer explainer = new Explainer(sharing, world, methods, role, new Wake());
    try {
      while (!exiting || !role.finish(System.nanoTime(), hurried)) {
        long pauseNs = gate.work();
        role.work(System.nanoTime());
        explainer.work(System.nanoTime());
        if (!sharing.hasWork()) {
          LockSupport.parkNanos(pauseNs);
        }
      }
    } finally {
      explainer.close();
      sharing.close();
      count(sharing, methods.totals, gate, role);
    }
  }

  private void count(Sharing<World> sharing, MethodSlot.Totals totals, Gatekeeper gate, Role role) {
    synchronized (statistics) {
      sharing.addStatistics(statistics);
      role.addStatistics(statistics);
      statistics.put("install_ms", totals.installNs / 1e6);
      statistics.put("frames_deoptimized", totals.exits);
      statistics.put("installs", totals.installs);
      statistics.put("poll_ms", gate.lookNs / 1e6);
      statistics.put("displaced", totals.displaced);
      statistics.put("wrong_guesses", totals.wrongGuesses);
      statistics.put("refused_by_vm", totals.refusedByVm);
      statistics.put("left_to_c2", totals.leftToC2);
    }
  }

  private final class Wake implements Runnable {
    @Override
    public void run() {
      LockSupport.unpark(thread);
    }
  }

  /** Lets a seeder save its work, and writes the statistics. */
  private final class Exit extends Thread {
    Exit() {
      super(null, null, "fleetwarm-exit", 0, false);
    }

    @Override
    public void run() {
      hurried = options.seed && wasSignalled();
      exiting = true;
      LockSupport.unpark(thread);
      try {
        thread.join(
            options.seed
                ? SEEDER_WAIT_MS
                : options.statsFile != null ? STATISTICS_WAIT_MS : EXIT_WAIT_MS);
        if (options.statsFile != null) {
          synchronized (statistics) {
            StatisticsFile.write(
                options.statsFile,
                usable ? fingerprint.get() : Hash.wrap(new byte[Hash.BYTES]),
                statistics);
          }
        }
      } catch (InterruptedException | IOException | UncheckedIOException e) {
        log.println("fleetwarm: cannot write " + options.statsFile + ": " + e.getMessage());
      }
    }

    /** The JVM runs its exit on a thread that is named after the signal. */
    private static boolean wasSignalled() {
      for (Thread each : Thread.getAllStackTraces().keySet()) {
        if (each.getName().matches("SIG\\w+ handler")) {
          return true;
        }
      }
      return false;
    }
  }
}
