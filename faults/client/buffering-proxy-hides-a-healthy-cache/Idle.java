import fleetwarm.client.Address;
import fleetwarm.client.CacheClient;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Hash;
import fleetwarm.sharing.KeyedCache;

/** Idles for 20 s after its pack, and prints how often the cache became unreachable. */
public class Idle {
  public static void main(String[] args) throws Exception {
    FleetKey key = FleetKey.read(FleetKey.locate(null));
    Hash build = Hash.of("idle".getBytes());
    var config = new CacheClient.Config(Address.parseList(args[0]), key, build, "");
    try (KeyedCache<byte[]> cache = new KeyedCache<>(config, code -> code)) {
      while (cache.statistics().get("pack_fetch_ms").doubleValue() <= 0) {
        Thread.sleep(50);
      }
      int outages = 0;
      boolean was = true;
      for (long endNs = System.nanoTime() + 20_000_000_000L; System.nanoTime() < endNs; ) {
        boolean is = cache.statistics().get("cache_reachable").intValue() == 1;
        outages += was && !is ? 1 : 0;
        was = is;
        Thread.sleep(1);
      }
      System.out.println("outages: " + outages);
    }
  }
}
