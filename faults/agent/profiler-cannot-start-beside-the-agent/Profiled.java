import one.profiler.AsyncProfiler;

/** Starts async-profiler through its API once it is up, as a service with a profiling page does. */
public class Profiled {
  static int mix(int x) {
    return (x * 31 + 7) ^ (x >>> 3);
  }

  public static void main(String[] arguments) throws Exception {
    long sum = 0;
    for (int i = 0; i < 5; i++) sum += mix(i);
    System.in.read();
    AsyncProfiler profiler = AsyncProfiler.getInstance(arguments[0]);
    try {
      profiler.execute("start,event=itimer,cstack=no");
      profiler.execute("stop");
      System.out.println("the profiler ran");
    } catch (IllegalStateException refused) {
      System.out.println(refused);
    }
    for (int i = 0; i < 30_000_000; i++) sum += mix(i) & 1;
    System.out.println(sum);
  }
}
