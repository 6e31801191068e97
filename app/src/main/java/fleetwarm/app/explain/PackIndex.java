package fleetwarm.app.explain;

import fleetwarm.client.CacheClient;
import fleetwarm.client.Receiver;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Received;
import fleetwarm.sharing.cli.CacheOptions;
import java.io.IOException;
import java.util.List;
import java.util.SortedSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** Finds out which routines a build has entries for, by fetching its pack as a reader. */
public final class PackIndex implements Receiver {
  private static final int TIMEOUT_S = 30;

  private final SortedSet<String> routines = new ConcurrentSkipListSet<>();
  private final CountDownLatch whole = new CountDownLatch(1);

  private PackIndex() {}

  public static List<String> routines(CacheOptions cache, Hash fingerprint)
      throws IOException, InterruptedException {
    PackIndex index = new PackIndex();
    try (CacheClient client = CacheClient.start(cache.onlookerConfig(fingerprint), index)) {
      if (!index.whole.await(TIMEOUT_S, TimeUnit.SECONDS)) {
        throw new IOException("cannot fetch the build's pack: " + client.counters().problem());
      }
      if (client.counters().partial()) {
        throw new IOException("the build's pack may lack saved entries; see 'fleetwarm status'");
      }
      return List.copyOf(index.routines);
    }
  }

  @Override
  public void received(List<Received> entries) {
    entries.forEach(entry -> routines.add(entry.routine()));
  }

  @Override
  public void booted() {
    whole.countDown();
  }
}
