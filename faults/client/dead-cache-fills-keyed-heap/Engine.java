import fleetwarm.sharing.KeyedCache;

/** Compiles 8,000 queries of 16 KiB at a steady pace. A loaded one takes next to no heap. */
public class Engine {
  public static void main(String[] args) throws Exception {
    KeyedCache<Integer> queries = Keyed.open(bytes -> bytes.length);
    long sum = 0;
    try {
      for (int i = 0; i < 8_000; i++) {
        String key = args[0] + i;
        sum += queries.get(key, () -> Keyed.noise(key, 16 << 10));
        Thread.sleep(2);
      }
      System.out.println("sum " + sum);
    } catch (OutOfMemoryError e) {
      Runtime.getRuntime().halt(3);
    }
    queries.close();
  }
}
