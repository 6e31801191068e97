/** Fills its heap for two seconds and recovers. Like many servers, it halts if a thread dies. */
public class Brink {
  static Object[] ballast;

  public static void main(String[] args) throws Exception {
    Runtime runtime = Runtime.getRuntime();
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> {
          ballast = null;
          System.out.println(thread.getName() + " died of " + failure.getClass().getName());
          runtime.halt(3);
        });
    System.in.read();
    long end = System.nanoTime();
    try {
      while (true) {
        ballast = new Object[] {ballast};
      }
    } catch (OutOfMemoryError full) {
      end = System.nanoTime() + 2_000_000_000L;
    }
    while (System.nanoTime() < end) {
      // The heap stays full.
    }
    ballast = null;
    Thread.sleep(500);
    System.out.println("recovered");
  }
}
