import fleetwarm.sharing.KeyedCache;

/** Compiles so many queries of 32 KiB without a pause, and saves them. */
public class Engine {
  public static void main(String[] args) throws Exception {
    try (KeyedCache<Integer> queries = Keyed.open(bytes -> bytes.length)) {
      for (int i = 0; i < Integer.parseInt(args[0]); i++) {
        String key = args[0] + " " + i;
        queries.get(key, () -> Keyed.noise(key, 32 << 10));
      }
      String problem = queries.save(60_000);
      System.out.println(
          problem.isEmpty()
              ? "saved " + queries.statistics().get("published_saved")
              : "not all saved");
      System.err.println(problem);
    }
  }
}
