import fleetwarm.sharing.KeyedCache;

/** Publishes a small value, a large one and another small one, and says which were saved. */
public class Engine {
  public static void main(String[] args) throws Exception {
    try (KeyedCache<byte[]> cache = Keyed.open(bytes -> bytes)) {
      cache.get("control", () -> Keyed.noise("control", 100));
      System.out.print("control " + Keyed.await(cache, "published_saved", 1, 60));
      cache.get("large", () -> Keyed.noise("large", 1_500_000));
      cache.get("small", () -> Keyed.noise("small", 100));
      System.out.print(", small " + Keyed.await(cache, "published_saved", 2, 60));
      System.out.println(", large " + cache.save(120_000).isEmpty());
    }
  }
}
