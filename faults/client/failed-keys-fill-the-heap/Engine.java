import fleetwarm.sharing.KeyedCache;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Its users send queries of 2 KB that do not compile. */
public class Engine {
  static byte[] compile(String sql) {
    throw new IllegalArgumentException("syntax error");
  }

  public static void main(String[] args) throws Exception {
    KeyedCache<byte[]> cache = Keyed.open(bytes -> bytes);
    Map<String, byte[]> map = new ConcurrentHashMap<>();
    int refused = 0;
    for (int i = 0; i < 100_000; i++) {
      String sql = "selekt " + (args[0].equals("same") ? 0 : i) + " column,".repeat(250);
      try {
        if (args[0].equals("map")) {
          map.computeIfAbsent(sql, Engine::compile);
        } else {
          cache.get(sql, () -> compile(sql));
        }
      } catch (IllegalArgumentException e) {
        refused++;
      }
    }
    System.out.println("refused " + refused);
    cache.close();
  }
}
