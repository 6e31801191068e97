package fleetwarm.lab.measure;

import com.google.gson.JsonParser;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.FutureTask;

/**
 * Follows the speed of the instances' cores. On a shared machine a core can lose half of it from
 * one second to the next, while its neighbour is busy.
 *
 * <p>A thread on each core times a fixed piece of work twenty times a second, in its own CPU time,
 * which takes 1% of the core. The work is run once before, to fill the core's caches: it then slows
 * down about as much as the sample services do.
 */
public final class Gauge implements AutoCloseable {
  private static final int PAUSE_MS = 50;
  private static final int REHEARSALS = 3_000;
  private static final String TEXT =
      "{\"a\":[1,2.5,{\"b\":\"hello\",\"c\":null,\"d\":true}],\"key\":\"some longer text\"}";

  private final ThreadMXBean clock = ManagementFactory.getThreadMXBean();
  private final List<ConcurrentSkipListMap<Long, Long>> costNsOfEachCore = new ArrayList<>();
  private volatile boolean closed;

  /** Start it after {@link Cores#stepAside}, which would move its threads too. */
  public Gauge(Cores cores) {
    for (int i = 0; i < REHEARSALS; i++) {
      timeWork();
    }
    for (int slot = 0; slot < cores.count(); slot++) {
      var costNs = new ConcurrentSkipListMap<>(Map.of(Long.MIN_VALUE, timeWork()));
      costNsOfEachCore.add(costNs);
      int core = slot;
      new Thread(new FutureTask<>(() -> follow(cores, core, costNs)), "gauge").start();
    }
  }

  /** Pieces of work a second, as a mean over this run. */
  public double speedDuring(Curve run) {
    return run.meanOverTime(this::speedAt);
  }

  /** The run as it would have gone on cores that kept this speed throughout. */
  public Curve correct(Curve run, double referenceSpeed) {
    return run.retimed(ns -> speedAt(ns) / referenceSpeed);
  }

  @Override
  public void close() {
    closed = true;
  }

  private double speedAt(long ns) {
    return costNsOfEachCore.stream()
        .mapToDouble(costNs -> 1e9 / costNs.floorEntry(ns).getValue())
        .average()
        .orElseThrow();
  }

  private int follow(Cores cores, int slot, Map<Long, Long> costNs)
      throws IOException, InterruptedException {
    cores.pinThisThread(slot);
    while (!closed) {
      timeWork();
      costNs.put(System.nanoTime(), timeWork());
      Thread.sleep(PAUSE_MS);
    }
    return costNs.size();
  }

  private long timeWork() {
    long startNs = clock.getCurrentThreadCpuTime();
    String text = TEXT;
    for (int i = 0; i < 200; i++) {
      text = JsonParser.parseString(text).toString();
    }
    return Math.max(1, clock.getCurrentThreadCpuTime() - startNs);
  }
}
