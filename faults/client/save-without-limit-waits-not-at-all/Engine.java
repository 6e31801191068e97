import fleetwarm.sharing.KeyedCache;

/** Compiles one value, and waits so many milliseconds for it to be saved. */
public class Engine {
  public static void main(String[] args) throws Exception {
    try (KeyedCache<byte[]> cache = Keyed.open(bytes -> bytes)) {
      cache.get(args[0], () -> Keyed.noise(args[0], 100));
      String problem = cache.save(Long.parseLong(args[0]));
      System.out.println(problem.isEmpty() ? "saved" : problem);
    }
  }
}
