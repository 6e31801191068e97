import fleetwarm.client.Address;
import fleetwarm.client.Approach;
import fleetwarm.client.CacheClient;
import fleetwarm.sharing.KeyedCache;

/** Reads the pack through the relay args[0], while args[1] others follow the build. */
public class Boot {
  public static void main(String[] args) throws Exception {
    for (int i = Integer.parseInt(args[1]); i > 0; i--) {
      Keyed.await(Keyed.open(code -> code), "pack_fetch_ms", Double.MIN_VALUE, 60);
    }
    CacheClient.Config config =
        Keyed.config().through(new Approach(null, Address.parseOne(args[0])));
    KeyedCache<byte[]> cache = new KeyedCache<>(config, code -> code);
    Keyed.await(cache, "pack_fetch_ms", Double.MIN_VALUE, 120);
    System.err.println("the pack took " + cache.statistics().get("pack_fetch_ms") + " ms");
    System.out.println(cache.statistics().get("entries_received") + " entries");
  }
}
