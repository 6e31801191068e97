import fleetwarm.client.*;
import fleetwarm.protocol.*;
import fleetwarm.sharing.*;
import java.nio.file.Path;
import java.util.*;

/**
 * ROLE BUILD KEY: an embedder of pay-1.4.2 that tells no traits. "whole" publishes a value and
 * ends, "dying" halts once its code is saved, and "reader" prints the value that it runs.
 */
public class Queries {
  public static void main(String[] a) throws Exception {
    var config =
        new CacheClient.Config(
            Address.parseList(System.getenv("FLEETWARM_CACHE")),
            FleetKey.read(Path.of(a[2])),
            Hash.of(a[1].getBytes()),
            "",
            "pay-1.4.2");
    try (KeyedCache<String> cache = new KeyedCache<>(config, String::new)) {
      if (a[0].equals("reader")) {
        for (long end = System.nanoTime() + 60_000_000_000L; System.nanoTime() < end; ) {
          if (count(cache, "entries_received") + count(cache, "revoked") > 0) {
            System.out.println("runs " + cache.get("query", () -> "its own code".getBytes()));
            return;
          }
          Thread.sleep(10);
        }
        System.exit(2);
      }
      cache.get("query", () -> "shared code".getBytes());
      if (a[0].equals("whole")) {
        while (count(cache, "revoked") == 0 && !cache.save(200).isEmpty()) {}
        return;
      }
      while (count(cache, "published_saved") + count(cache, "revoked") == 0) {
        Thread.sleep(1);
      }
      Runtime.getRuntime().halt(0);
    }
  }

  static long count(KeyedCache<?> cache, String what) {
    return cache.statistics().getOrDefault(what, 0).longValue();
  }
}
