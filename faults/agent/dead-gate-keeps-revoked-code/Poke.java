/**
 * At a "t" in its input, it throws an exception into the agent's main thread, in place of a bug
 * there.
 */
public class Poke {
  static native void poke(Thread thread, int how, Throwable thrown);

  static int mix(int x) {
    return (x * 31 + 7) ^ (x >>> 3);
  }

  public static void main(String[] args) throws Exception {
    System.load(new java.io.File("poke.so").getAbsolutePath());
    long sum = 0;
    for (int i = Integer.parseInt(args[0]); i > 0; i--) sum += mix(i);
    for (int how; (how = System.in.read()) > 0; ) {
      for (Thread thread : Thread.getAllStackTraces().keySet()) {
        if (thread.getName().equals("fleetwarm-gate"))
          poke(thread, how, new IllegalStateException());
      }
    }
  }
}
