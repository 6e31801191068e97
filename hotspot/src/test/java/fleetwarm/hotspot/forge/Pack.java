package fleetwarm.hotspot.forge;

import fleetwarm.client.Address;
import fleetwarm.client.CacheClient;
import fleetwarm.client.Receiver;
import fleetwarm.hotspot.heat.HeatMap;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Received;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CountDownLatch;

/** The entries that a cache holds for one build. */
final class Pack implements Receiver {
  private final List<Received> entries = new ArrayList<>();
  private final CountDownLatch whole = new CountDownLatch(1);

  private Pack() {}

  /** For each routine, the entry that its seeder made last. */
  static Map<String, Copy> latest(String cache, String fingerprint) throws Exception {
    Pack pack = new Pack();
    Map<String, Copy> latest = new TreeMap<>();
    CacheClient client = CacheClient.start(config(cache, fingerprint), pack);
    try (client) {
      pack.whole.await();
      synchronized (pack) {
        for (Received entry : pack.entries) {
          if (!entry.routine().equals(HeatMap.ROUTINE)) {
            latest.merge(entry.routine(), new Copy(entry), (a, b) -> a.grade > b.grade ? a : b);
          }
        }
      }
    }
    return latest;
  }

  static CacheClient.Config config(String cache, String fingerprint) throws IOException {
    FleetKey key = FleetKey.read(FleetKey.locate(null));
    return new CacheClient.Config(Address.parseList(cache), key, Hash.parse(fingerprint), "");
  }

  @Override
  public synchronized void received(List<Received> more) {
    entries.addAll(more);
  }

  @Override
  public void booted() {
    whole.countDown();
  }
}
