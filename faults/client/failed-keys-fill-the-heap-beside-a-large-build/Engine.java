import fleetwarm.sharing.KeyedCache;

/** Its users send queries of 8 KB that do not compile. */
public class Engine {
  static byte[] compile(String sql) {
    throw new IllegalArgumentException("syntax error");
  }

  public static void main(String[] args) throws Exception {
    KeyedCache<byte[]> cache = Keyed.open(bytes -> bytes);
    if (args[0].equals("seed")) {
      for (int i = 0; i < 60_000; i++) {
        String sql = "select " + Long.toHexString(i * 0x9E3779B97F4A7C15L);
        cache.get(sql, () -> Keyed.noise(sql, 100));
      }
      System.out.print(cache.save(60_000));
    } else {
      Keyed.await(cache, "entries_left", Integer.parseInt(args[0]), 20);
      int refused = 0;
      for (int i = 0; i < 300_000; i++) {
        String sql = "selekt " + (args[1].equals("same") ? 0 : i) + " column,".repeat(1_000);
        try {
          cache.get(sql, () -> compile(sql));
        } catch (IllegalArgumentException e) {
          refused++;
        }
      }
      System.out.println("refused " + refused);
    }
    cache.close();
  }
}
