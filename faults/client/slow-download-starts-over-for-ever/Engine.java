import fleetwarm.client.CacheClient;
import fleetwarm.sharing.KeyedCache;
import java.util.List;

/** Fills a build, keeps changing it, or boots from it. */
public class Engine {
  static final int VALUES = 120;
  static final int BYTES = 100_000;

  public static void main(String[] args) throws Exception {
    if (args[0].equals("churn")) {
      churn();
      return;
    }
    try (KeyedCache<Integer> cache = Keyed.open(bytes -> bytes.length)) {
      if (args[0].equals("boot")) {
        boolean booted = Keyed.await(cache, "pack_fetch_ms", Double.MIN_VALUE, 180);
        long bytes = cache.statistics().get("pack_bytes").longValue();
        boolean once = bytes < 1.1 * VALUES * BYTES;
        System.out.println((booted ? "booted" : "no pack") + ", read " + (once ? "once" : bytes));
      } else {
        for (int i = 0; i < VALUES; i++) {
          String key = "value " + i;
          cache.get(key, () -> Keyed.noise(key, BYTES));
        }
        String problem = cache.save(120_000);
        if (!problem.isEmpty()) {
          throw new IllegalStateException(problem);
        }
      }
    }
  }

  /** Each round adds a third and is the hottest, so a new pack is due and begins differently. */
  static void churn() throws Exception {
    CacheClient client = CacheClient.startWithoutReceiving(Keyed.config());
    for (int round = 0, all = VALUES; round < 80; round++, Thread.sleep(4_000)) {
      for (int left = round < 14 ? all / 3 : 1; left > 0; left--) {
        client.publish("news " + all++, 10 + round, new byte[] {1}, List.of());
      }
    }
  }
}
