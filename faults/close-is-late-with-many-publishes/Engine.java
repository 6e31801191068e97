import fleetwarm.client.*;
import fleetwarm.protocol.*;
import fleetwarm.sharing.*;

/** Compiles args[0] small values, and prints how many ms the close takes. */
public class Engine {
  public static void main(String[] args) throws Exception {
    var config =
        new CacheClient.Config(
            Address.parseList(System.getenv("FLEETWARM_CACHE")),
            FleetKey.read(FleetKey.locate(null)),
            Hash.of(new byte[1]),
            "");
    KeyedCache<byte[]> cache = new KeyedCache<>(config, bytes -> bytes);
    for (int i = 0; i < Integer.parseInt(args[0]); i++) cache.get("key " + i, () -> new byte[100]);
    Thread.sleep(1000);
    long start = System.nanoTime();
    cache.close();
    System.out.println((System.nanoTime() - start) / 1_000_000);
  }
}
