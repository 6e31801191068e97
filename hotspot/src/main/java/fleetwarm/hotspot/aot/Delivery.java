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
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One fetch of an AOT cache. A start may be waiting behind it, so it soon gives up. */
final class Delivery implements Receiver {
  private static final long SILENCE_NS = TimeUnit.SECONDS.toNanos(3);
  private static final long LIMIT_NS = TimeUnit.SECONDS.toNanos(15);

  private final Map<String, byte[]> entries = new HashMap<>();
  private long heardNs;
  private boolean isRevoked;
  private boolean hasAnswer;
  private Pieces.@Nullable Whole whole;
  private @Nullable String failure;

  /** Returns the sum that the file was published with. */
  String fetch(CacheClient.Config config, Path file) throws IOException, InterruptedException {
    Pieces.Whole found;
    try (CacheClient client = CacheClient.start(config, this)) {
      found = await(client, () -> whole);
    }
    found.write(file);
    return found.sum();
  }

  /** It waits only for the first of the pieces, as a revoked build has none. */
  boolean findsRevoked(CacheClient.Config config) throws IOException, InterruptedException {
    try (CacheClient client = CacheClient.start(config, this)) {
      return await(client, () -> hasAnswer ? isRevoked : null);
    }
  }

  private synchronized <T> T await(CacheClient client, Supplier<@Nullable T> wanted)
      throws IOException, InterruptedException {
    long startNs = System.nanoTime();
    heardNs = startNs;
    T found;
    while ((found = wanted.get()) == null) {
      long leftNs =
          Math.min(heardNs - startNs + SILENCE_NS, LIMIT_NS) - (System.nanoTime() - startNs);
      if (failure != null || leftNs <= 0) {
        String problem = client.counters().problem();
        String why = failure != null ? failure : "the cache is too slow";
        throw new IOException(problem.isEmpty() ? why : why + ": " + problem);
      }
      TimeUnit.NANOSECONDS.timedWait(this, leftNs);
    }
    return found;
  }

  @Override
  public synchronized void received(List<Received> more) {
    heardNs = System.nanoTime();
    hasAnswer = true;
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
      isRevoked = true;
      hasAnswer = true;
      fail("it is revoked");
    }
  }

  @Override
  public synchronized void booted() {
    hasAnswer = true;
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
