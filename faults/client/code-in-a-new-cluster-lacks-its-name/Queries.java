import fleetwarm.client.*;
import fleetwarm.protocol.*;
import fleetwarm.sharing.*;
import java.util.*;

/** CACHE KEY BUILD: an embedder of pay-1.4.2 that saves one value for each line of its input. */
public class Queries {
  public static void main(String[] a) throws Exception {
    var config =
        new CacheClient.Config(
            Address.parseList(a[0]),
            FleetKey.read(java.nio.file.Path.of(a[1])),
            Hash.of(a[2].getBytes()),
            "",
            "pay-1.4.2");
    var cache = new KeyedCache<String>(config, String::new);
    int count = 0;
    for (Scanner in = new Scanner(System.in); in.hasNextLine(); ) {
      String key = in.nextLine();
      cache.get(key, key::getBytes);
      for (count++; cache.statistics().get("published_saved").intValue() < count; ) {
        Thread.sleep(20);
      }
      System.out.println("saved " + key);
    }
  }
}
