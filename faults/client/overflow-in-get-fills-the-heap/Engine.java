import fleetwarm.sharing.KeyedCache;

/** Its planner is recursive, so a deeply nested query asks the cache with little stack left. */
public class Engine {
  static final byte[] CODE = {1};
  static final KeyedCache.Compiler<RuntimeException> COMPILER = () -> CODE;
  static KeyedCache<byte[]> cache;
  static String key;
  static int framesLeft;

  /** Goes to the stack's end, and asks so many frames above it. */
  static void plan() {
    try {
      plan();
    } catch (StackOverflowError tooDeep) {
      if (framesLeft < 0) {
        throw tooDeep;
      }
    }
    if (framesLeft-- == 0) {
      cache.get(key, COMPILER);
    }
  }

  public static void main(String[] args) throws Exception {
    int least = Integer.parseInt(args[0]);
    cache = Keyed.open(bytes -> bytes);
    String run = System.nanoTime() + " ";
    cache.get(run + "first", COMPILER);
    String problem = cache.save(10_000);
    int failed = 0;
    for (int i = 0, spare = 0, passed = 0; passed < 20 && i < 9_000 && problem.isEmpty(); i++) {
      key = run + i;
      framesLeft = least + spare;
      try {
        plan();
        passed++;
        spare = 0;
      } catch (StackOverflowError tooDeep) {
        spare++;
        failed++;
      }
      problem = cache.save(5_000);
    }
    System.err.println(failed + " queries were too deep. " + problem);
    cache.get(run + "plain", COMPILER);
    System.out.println(cache.save(5_000).isEmpty() ? "a plain query is saved" : "nothing is saved");
    try {
      byte[][] work = new byte[320][];
      for (int i = 0; i < work.length; i++) {
        work[i] = new byte[100_000];
      }
      System.out.println("half the heap is free");
    } catch (OutOfMemoryError e) {
      System.out.println("out of memory");
    }
    cache.close();
  }
}
