package fleetwarm.app;

import fleetwarm.app.classpath.Classes;
import fleetwarm.app.classpath.PluginPath;
import fleetwarm.app.classpath.PreparedBuilds;
import fleetwarm.app.replay.Replay;
import fleetwarm.app.requests.Handler;
import fleetwarm.app.requests.RequestLoop;
import fleetwarm.app.serve.Server;
import fleetwarm.app.tiering.Tiering;
import fleetwarm.runtime.Guest;
import fleetwarm.runtime.GuestExit;
import fleetwarm.runtime.GuestFailure;
import fleetwarm.runtime.Host;
import fleetwarm.runtime.PublicNames;
import fleetwarm.sharing.cli.StatisticsFile;
import java.io.File;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One instance from start to exit, and its guest thread. It ends the process, either when the guest
 * is done or on a signal, and in both cases flushes the output, the publishes and the statistics.
 */
final class Instance extends Thread {
  /** How long after a signal the requests in hand may take. The guest may be in an endless loop. */
  private static final long STOP_LIMIT_MS = 2500;

  private static final long OUTPUT_LIMIT_MS = 500;

  /** Long enough for a cache to get over a restart. */
  private static final long SEED_LIMIT_MS = 15_000;

  private final InstanceOptions options;
  private final GuestOutput output;

  /** Encoded ahead, as a full heap has no room for that. */
  private final byte[] outOfMemory;

  // Set once by wire(), on the guest thread, before any guest code runs.
  private volatile @Nullable InstanceClasses classes;
  private volatile @Nullable RequestLoop loop;
  private volatile @Nullable Tiering tiering;
  private volatile @Nullable Witness witness;

  /** Set once a service is initialized. */
  private volatile @Nullable Handler handler;

  /** Keeps a signal's clean-up apart from the wiring, and from the clean-up at a normal exit. */
  private final Object lifecycle = new Object();

  private volatile boolean signalled;
  private volatile boolean guestFailed;
  private volatile boolean seedFailed;
  private boolean finished;

  Instance(InstanceOptions options) {
    super(null, null, "fleetwarm-guest", Guest.STACK_BYTES);
    this.options = options;
    this.output = new GuestOutput(options.outEncoding, options.errEncoding);
    this.outOfMemory =
        "fleetwarm: out of memory. FLEETWARM_JAVA_OPTS=-Xmx4g sets the limit.\n"
            .getBytes(options.errEncoding);
  }

  /** In a full heap any step may throw, and a JVM whose last thread dies exits with 0. */
  @Override
  public void run() {
    int status = 1;
    try {
      status = runGuest();
    } finally {
      try {
        output.out.flush();
      } finally {
        if (!signalled) { // Otherwise the signal's thread ends the process, with its status.
          exit(status);
        }
      }
    }
  }

  private void exit(int status) {
    boolean clean = !options.seed;
    try {
      guestFailed = status != 0;
      Witness named = witness;
      if (status == 0 && named != null) {
        named.succeeded(/* isService= */ loop != null);
      }
      clean = finish();
    } catch (RuntimeException | Error e) {
      e.printStackTrace(output.err);
    } finally {
      // Nothing is left for shutdown hooks to do, and they would only add to the exit's time.
      Runtime.getRuntime().halt(clean || status != 0 ? status : 1);
    }
  }

  private int runGuest() {
    try {
      Guest guest = wire();
      RequestLoop requests = loop;
      if (requests == null) {
        return guest.runMain(options.className, options.programArguments);
      }
      Handler service =
          new GuestHandler(guest.service(options.className), tiering, witness, options.cache);
      handler = service;
      requests.run(service);
      return 0;
    } catch (GuestExit exit) {
      return exit.status();
    } catch (GuestFailure | IOException | UncheckedIOException e) {
      output.err.println("fleetwarm: " + e.getMessage());
    } catch (OutOfMemoryError e) {
      output.err.write(outOfMemory, 0, outOfMemory.length);
    } catch (InterruptedException | RuntimeException | Error e) {
      output.err.print("fleetwarm: internal error: ");
      e.printStackTrace(output.err);
    }
    return 1;
  }

  private Guest wire() throws IOException {
    synchronized (lifecycle) {
      Runtime.getRuntime().addShutdownHook(new OnSignal());
      GuestLocale.adopt(options.properties);
      loop = newLoop();
      Classes build = PreparedBuilds.ofLauncher().open(options.classPath, System.err);
      InstanceClasses source =
          new InstanceClasses(build, new PluginPath(options.pluginPath), options.cache.name());
      classes = source;
      Guest guest =
          new Guest(
              source,
              new Host(
                  options.properties,
                  System.getenv(),
                  output.out,
                  output.err,
                  new PublicNames(options.publicPatterns)),
              options.heap);
      guest.machine().countBuild(build.heldBytes());
      if (!options.interpretOnly) {
        boolean timed = options.statsFile != null || options.listen != null;
        var cache = options.cache.config(source, source.traits(options.className));
        String obstacle = cache == null ? null : obstacleToCache(build);
        if (obstacle != null) {
          // Unless somebody watches the cache's work, the streams stay as under java.
          if (timed || options.seed) {
            System.err.println("fleetwarm: running cache-free: " + obstacle);
          }
          cache = null;
        }
        Tiering tiers = Tiering.start(guest, cache, new Waker(), System.err, timed);
        tiering = tiers;
        if (options.seed || (options.cache.namesACache() && !options.cache.name().isEmpty())) {
          Witness named = new Witness(options.evidence, tiers.seeding());
          witness = named;
          named.start();
        }
      }
      return guest;
    }
  }

  private @Nullable String obstacleToCache(Classes build) {
    if (build.unlistedFolder() != null) {
      return "cannot list " + build.unlistedFolder();
    }
    return options.heap.holdsBeside(build.heldBytes(), build.fileBytes())
        ? null
        : "the build leaves too little of the host's heap. Raise -XX:MaxHeapSize.";
  }

  private @Nullable RequestLoop newLoop() throws IOException {
    HostAndPort listen = options.listen;
    if (listen == null) {
      boolean program = options.command.equals("run");
      return program ? null : new Replay(new FileInputStream(FileDescriptor.in), output.out);
    }
    InetSocketAddress address = new InetSocketAddress(listen.host(), listen.port());
    if (address.isUnresolved()) {
      throw new IOException("cannot listen on " + listen + ": no such host");
    }
    try {
      return new Server(address, System.err);
    } catch (IOException e) {
      throw new IOException("cannot listen on " + listen + ": " + e.getMessage(), e);
    }
  }

  /**
   * Flushes publishes and writes the statistics, once. Returns false if that, or seeding, failed.
   */
  private boolean finish() {
    synchronized (lifecycle) {
      if (finished) {
        return !seedFailed;
      }
      finished = true;
      Tiering tiers = tiering;
      Witness named = witness;
      if (options.seed && named != null) {
        named.end(guestFailed);
      }
      seedFailed = options.seed && tiers != null && !seed(tiers);
      if (tiers != null) {
        if (options.cache.lacksKeyAtExit()) {
          awaitComplaint(tiers);
        }
        tiers.close();
      }
      File file = options.statsFile;
      InstanceClasses source = classes;
      try {
        if (file != null && source != null) {
          StatisticsFile.write(file, options.cache.placeAtExit(source.get()), statistics());
        }
        return !seedFailed;
      } catch (IOException e) {
        System.err.println("fleetwarm: cannot write the statistics: " + e.getMessage());
        return false;
      }
    }
  }

  /** A short run can end before the client's thread has tried the key, and said what is wrong. */
  private static void awaitComplaint(Tiering tiers) {
    try {
      var unused = tiers.save(OUTPUT_LIMIT_MS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private static boolean seed(Tiering tiers) {
    String problem;
    try {
      // A run on a large build that is seeded already has thousands of entries to make sure of.
      long before;
      do {
        before = confirmed(tiers);
        problem = tiers.save(SEED_LIMIT_MS);
      } while (!problem.isEmpty() && confirmed(tiers) > before);
    } catch (InterruptedException e) {
      problem = "it was interrupted";
    }
    if (!problem.isEmpty()) {
      System.err.println("fleetwarm: seeding failed: " + problem);
    }
    return problem.isEmpty();
  }

  private static long confirmed(Tiering tiers) {
    return tiers.statistics().getOrDefault("entries_confirmed", 0).longValue();
  }

  private Map<String, ? extends Number> statistics() {
    Handler service = handler;
    if (service != null) {
      return service.statistics();
    }
    Tiering tiers = tiering;
    return tiers == null ? Map.of() : tiers.statistics();
  }

  private final class Waker implements Runnable {
    @Override
    public void run() {
      RequestLoop requests = loop;
      if (requests != null) {
        requests.wake();
      }
    }
  }

  private final class OnSignal extends Thread {
    @Override
    public void run() {
      signalled = true;
      RequestLoop requests;
      synchronized (lifecycle) {
        requests = loop;
      }
      try {
        if (requests != null) {
          requests.stop();
          Instance.this.join(STOP_LIMIT_MS);
        }
        output.flushWithin(OUTPUT_LIMIT_MS);
      } catch (InterruptedException e) {
        interrupt();
      }
      finish();
      if (seedFailed) {
        Runtime.getRuntime().halt(1);
      }
    }
  }
}
