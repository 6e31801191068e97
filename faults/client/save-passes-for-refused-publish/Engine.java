import fleetwarm.client.*;
import fleetwarm.protocol.*;
import fleetwarm.sharing.*;
import java.util.*;

/** An embedder. Takes a key and the size of its compiled value. */
public class Engine {
  public static void main(String[] args) throws Exception {
    var config =
        new CacheClient.Config(
            Address.parseList(System.getenv("FLEETWARM_CACHE")),
            FleetKey.read(FleetKey.locate(null)),
            Hash.of("engine".getBytes()),
            "");
    KeyedCache<byte[]> cache = new KeyedCache<>(config, bytes -> bytes);
    if (!cache.save(10_000).isEmpty()) throw new IllegalStateException("the cache does not answer");
    Thread.sleep(500);
    boolean[] compiled = {false};
    cache.get(
        args[0],
        () -> {
          compiled[0] = true;
          byte[] code = new byte[Integer.parseInt(args[1])];
          new Random(1).nextBytes(code);
          return code;
        });
    String problem = cache.save(10_000);
    System.out.println(
        (compiled[0] ? "compiled" : "fetched")
            + " save=\""
            + problem
            + "\""
            + " published_saved="
            + cache.statistics().get("published_saved"));
    cache.close();
  }
}
