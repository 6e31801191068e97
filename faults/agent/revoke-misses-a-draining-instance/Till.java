/** Serves for so many milliseconds. With a second argument it is slow, and drains after SIGTERM. */
public class Till {
  static long sum;

  static long basket(int n) {
    long s = 0;
    for (int i = 0; i < n; i++) {
      s += (s * 31 + i) ^ (s >>> 7);
    }
    return s;
  }

  public static void main(String[] args) throws Exception {
    boolean isSlow = args.length > 1;
    if (isSlow) {
      Runtime.getRuntime().addShutdownHook(new Drain());
    }
    long end = System.nanoTime() + Long.parseLong(args[0]) * 1_000_000;
    while (System.nanoTime() < end) {
      sum += basket(isSlow ? 1 : 50);
      if (isSlow) {
        Thread.sleep(50);
      }
    }
  }

  static class Drain extends Thread {
    @Override
    public void run() {
      try {
        Thread.sleep(60_000);
      } catch (InterruptedException e) {
        // Then it exits sooner.
      }
    }
  }
}
