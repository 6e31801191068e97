package fleetwarm.hotspot.aot;

import fleetwarm.client.CacheClient;
import fleetwarm.client.Receiver;
import fleetwarm.codec.ByteReader;
import fleetwarm.protocol.Received;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One fetch of an AOT cache. A start may be waiting behind it, so it soon gives up. */
final class Delivery implements Receiver {
  private static final long SILENCE_NS = TimeUnit.SECONDS.toNanos(3);
  private static final long LIMIT_NS = TimeUnit.SECONDS.toNanos(15);

  private final Map<String, byte[]> entries = new HashMap<>();
  private long heardNs;
  private Pieces.@Nullable Whole whole;
  private @Nullable String failure;

  /** Returns the sum that the file was published with. */
  String fetch(CacheClient.Config config, Path file, AotCopy copy)
      throws IOException, InterruptedException {
    Pieces.Whole found;
    try (CacheClient client = CacheClient.start(config, this)) {
      try {
        found = await(client);
      } finally {
        copy.noteYoungerThan(client.purges()); // A seeder that finds none goes on to make one.
      }
    }
    found.write(file);
    return found.sum();
  }

  private synchronized Pieces.Whole await(CacheClient client)
      throws IOException, InterruptedException {
    long startNs = System.nanoTime();
    heardNs = startNs;
    while (whole == null) {
      long leftNs =
          Math.min(heardNs - startNs + SILENCE_NS, LIMIT_NS) - (System.nanoTime() - startNs);
      if (failure != null || leftNs <= 0) {
        String problem = client.counters().problem();
        String why = failure != null ? failure : "the cache is too slow";
        throw new IOException(problem.isEmpty() ? why : why + ": " + problem);
      }
      TimeUnit.NANOSECONDS.timedWait(this, leftNs);
    }
    return whole;
  }

  @Override
  public synchronized void received(List<Received> more) {
    heardNs = System.nanoTime();
    if (whole == null) {
      for (Received entry : more) {
        ByteReader code = entry.code();
        entries.putIfAbsent(entry.routine(), code.raw(code.remaining()));
      }
      whole = Pieces.findWhole(entries);
    }
    notifyAll();
  }

  @Override
  public synchronized void revoked(boolean isNowRevoked) {
    if (isNowRevoked) {
      fail("it is revoked");
    }
  }

  @Override
  public synchronized void booted() {
    fail(
        "no seeder has published one for this JDK, these jars and these options. Give one --aot, and the same arguments");
  }

  @Override
  public void reachable(boolean reachable) {
    if (!reachable) {
      fail("the cache does not answer");
    }
  }

  private synchronized void fail(String why) {
    failure = failure == null ? why : failure;
    notifyAll();
  }
}
