import fleetwarm.sharing.KeyedCache;

/**
 * Gets one value, and waits so many milliseconds for it to be saved. With "patient" it first waits
 * for the pack.
 */
public class Engine {
  public static void main(String[] args) throws Exception {
    try (KeyedCache<byte[]> cache = Keyed.open(bytes -> bytes)) {
      if (args[0].equals("patient")) {
        Keyed.await(cache, "pack_fetch_ms", Double.MIN_VALUE, 30);
        Thread.sleep(200);
      }
      cache.get("a", () -> Keyed.noise("a", 100));
      boolean fetched = cache.statistics().get("installed_from_cache").intValue() > 0;
      System.err.println("saving");
      boolean saved = cache.save(Integer.parseInt(args[1])).isEmpty();
      System.out.println((fetched ? "fetched" : "compiled") + (saved ? ", saved" : ", not saved"));
    }
  }
}
