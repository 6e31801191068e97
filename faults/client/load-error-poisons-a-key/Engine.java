import fleetwarm.sharing.KeyedCache;
import java.nio.charset.StandardCharsets;

/** Its loader refuses code that was compiled for another schema. */
public class Engine {
  public static void main(String[] args) throws Exception {
    String schema = args[0];
    KeyedCache<String> cache =
        Keyed.open(
            bytes -> {
              String code = new String(bytes, StandardCharsets.UTF_8);
              if (code.equals(schema)) {
                return code;
              } else if (args[1].equals("assertion")) {
                throw new AssertionError("another schema");
              }
              throw new IllegalStateException("another schema");
            });
    if (!args[1].equals("seed") && !Keyed.await(cache, "entries_received", 1, 20)) {
      System.out.println("nothing came");
    }
    for (int i = 0; i < 2; i++) {
      try {
        System.out.println(cache.get("query", () -> schema.getBytes(StandardCharsets.UTF_8)));
      } catch (AssertionError e) {
        System.out.println(e);
      }
    }
    System.out.print(cache.save(20_000));
    cache.close();
  }
}
