import fleetwarm.client.*;
import fleetwarm.protocol.*;
import fleetwarm.sharing.*;
import java.nio.file.*;
import java.util.*;

/**
 * BUILD [FILE]: an embedder with no name that tells its code, and saves one new value. With a file,
 * it first starts warm, says so, and waits until the file exists.
 */
public class Queries {
  public static void main(String[] a) throws Exception {
    var config =
        new CacheClient.Config(
            Address.parseList(System.getenv("FLEETWARM_CACHE")),
            FleetKey.read(FleetKey.locate(null)),
            Hash.of(a[0].getBytes()),
            "",
            "",
            Traits.of(new TreeMap<>(Map.of(Traits.MAIN_CLASS, "Queries", Traits.CODE, "c0de"))));
    try (KeyedCache<String> cache = new KeyedCache<>(config, String::new)) {
      if (a.length > 1) {
        while (cache.statistics().get("entries_received").longValue() == 0) {
          Thread.sleep(10);
        }
        System.out.println("warm");
        while (!Files.exists(Path.of(a[1]))) {
          Thread.sleep(10);
        }
      }
      cache.get("query " + UUID.randomUUID(), () -> "code".getBytes());
      String problem = cache.save(60_000);
      if (!problem.isEmpty()) {
        throw new IllegalStateException(problem);
      }
    }
  }
}
