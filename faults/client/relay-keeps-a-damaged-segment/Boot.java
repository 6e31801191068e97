import fleetwarm.client.Address;
import fleetwarm.client.Approach;
import fleetwarm.client.CacheClient;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Hash;
import fleetwarm.sharing.KeyedCache;

/** Reads the pack of shop-1 through the given relay. */
public class Boot {
  public static void main(String[] args) throws Exception {
    CacheClient.Config config =
        new CacheClient.Config(
            Address.parseList(System.getenv("FLEETWARM_CACHE")),
            FleetKey.read(FleetKey.locate(null)),
            Hash.of("shop-1".getBytes()),
            "");
    Approach relayed = new Approach(null, Address.parseOne(args[0]));
    try (KeyedCache<byte[]> cache = new KeyedCache<>(config.through(relayed), code -> code)) {
      for (int i = 0; cache.statistics().get("pack_fetch_ms").doubleValue() <= 0; i++) {
        if (i == 600) {
          throw new IllegalStateException("no pack came");
        }
        Thread.sleep(50);
      }
      Thread.sleep(300);
      System.out.println("read " + cache.statistics().get("pack_bytes") + " bytes");
    }
  }
}
