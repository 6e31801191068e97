package fleetwarm.hotspot.instance;

import fleetwarm.hotspot.fingerprint.Fingerprint;
import fleetwarm.hotspot.receiver.CodeGauge;
import fleetwarm.protocol.Census;
import fleetwarm.sharing.ClientTransport;
import java.io.PrintStream;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Lets operators see how an instance fares. It samples the statistics on the gate's thread, for the
 * threads that report them, and tells the cache whether the instance is warm.
 */
final class Monitor {
  /** The share of its usual traffic that a load balancer should give this instance. */
  static final String WEIGHT = "weight_percent";

  static final int FULL_WEIGHT = 100;

  /** See journal/a-seeder-under-traffic.md. */
  static final int LOW_WEIGHT = 25;

  private static final String INSTALLS = "installed_from_cache";
  private static final long PERIOD_NS = 1_000_000_000L;

  /** A warm start can have a rejection before its first install. */
  private static final int SAMPLES_BEFORE_A_LINE = 3;

  /** Whatever has statistics. It is asked on the gate's thread. */
  interface Source {
    void addStatistics(Map<String, Number> statistics);

    /** Gives "" if the instance is warm. */
    String whyCold(Map<String, Number> statistics);
  }

  private volatile Map<String, Number> latest =
      Map.of("cache_reachable", 0, "warm", 0, "seeder", 0, WEIGHT, FULL_WEIGHT);
  private long dueNs = System.nanoTime() + PERIOD_NS;
  private @Nullable ClientTransport transport;
  private boolean seeding;
  private volatile boolean stopped;
  private volatile boolean dropped;

  private final PrintStream log;
  private int rejectingSamples;

  /** By the connections before this one. */
  private long earlierInstalls;

  Monitor(PrintStream log) {
    this.log = log;
  }

  /** Makes the way to the cache. The client's thread will read the key and the service's code. */
  ClientTransport connect(Options options, Fingerprint build, PrintStream log) {
    ClientTransport made = new ClientTransport(options.configFor(build), log);
    made.saveOnlyToExit();
    seeding = options.seed;
    if (transport != null) {
      made.succeed(transport);
    }
    if (seeding) {
      made.expectNoEntries();
    }
    transport = made;
    earlierInstalls = installsIn(latest);
    return made;
  }

  /** Samples, if that is due. */
  void work(Source source, long nowNs) {
    if (nowNs - dueNs >= 0) {
      dueNs = nowNs + PERIOD_NS;
      sample(source);
      tellOnceOfRejections();
    }
  }

  private void tellOnceOfRejections() {
    if (rejectingSamples < SAMPLES_BEFORE_A_LINE) {
      rejectingSamples = !seeding && rejectsAll(latest) ? rejectingSamples + 1 : 0;
      if (rejectingSamples == SAMPLES_BEFORE_A_LINE) {
        log.println(
            "fleetwarm: running cold, as no entry's claims hold here, for instance on an older processor than the seeder's. See 'fleetwarm explain', or seed the build in a JVM like this one.");
      }
    }
  }

  private static boolean rejectsAll(Map<String, Number> statistics) {
    return statistics.getOrDefault("rejected", 0).longValue() > 0
        && installsIn(statistics) == 0
        && statistics.getOrDefault("control", 0).longValue() == 0;
  }

  void sample(Source source) {
    Map<String, Number> statistics = new LinkedHashMap<>();
    source.addStatistics(statistics);
    statistics.put(INSTALLS, installsIn(statistics) + earlierInstalls);
    String cold = source.whyCold(statistics);
    statistics.put("warm", cold.isEmpty() ? 1 : 0);
    latest = statistics;
    stopped = false;
    dropped = false;
    if (transport != null) {
      transport.reportCold(cold);
    }
  }

  boolean hasReceivedCode() {
    return latest.getOrDefault("entries_received", 0).longValue() > 0;
  }

  /** Until the next sample, the instance does not follow the cache. This takes no heap. */
  void stopped() {
    stopped = true;
  }

  /** Until the next sample, the instance runs no shared code. This takes no heap. */
  void dropped() {
    dropped = true;
  }

  /** Any thread may call this. */
  Map<String, Number> latest() {
    Map<String, Number> statistics = new LinkedHashMap<>(latest);
    if (stopped) {
      statistics.put("cache_reachable", 0);
      statistics.put(WEIGHT, FULL_WEIGHT);
    }
    if (dropped) {
      statistics.put("warm", 0);
      statistics.put(CodeGauge.SHARED, 0);
    }
    return statistics;
  }

  /**
   * Returns "" if shared code runs now, in at least as many methods as the JVM's own C2 code, and
   * no more entries were refused than have gone in. Many are never needed.
   */
  static String whyCold(Map<String, Number> statistics, boolean lacksRoomToSeed) {
    long installed = installsIn(statistics);
    long shared = statistics.getOrDefault(CodeGauge.SHARED, 0).longValue();
    if (statistics.getOrDefault("revoked", 0).longValue() > 0) {
      return "is dropping its revoked code";
    } else if (statistics.getOrDefault("other_release", 0).longValue() > 0) {
      return "another release has seeded its build";
    } else if (statistics.getOrDefault("rejected", 0).longValue() > installed) {
      return "most entries' claims fail";
    } else if (shared > 0) {
      boolean isMostlyLocal = statistics.getOrDefault(CodeGauge.LOCAL, 0).longValue() > shared;
      return isMostlyLocal ? "has compiled most of its hot code itself" : "";
    } else if (installed > 0) {
      return "runs no shared code any more";
    } else if (statistics.getOrDefault("entries_received", 0).longValue() > 0) {
      return "has not yet run a method that has an entry";
    }
    return lacksRoomToSeed ? Census.NO_ROOM_TO_SEED : "no entries";
  }

  private static long installsIn(Map<String, Number> statistics) {
    return statistics.getOrDefault(INSTALLS, 0).longValue();
  }
}
