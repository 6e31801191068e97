import java.io.File;

/** Exits once the file "stop" exists. Its hook may then gather more than the heap holds. */
public class Till extends Thread {
  static long sum;
  static boolean fills;
  static Object[] gathered;

  static long price(long x) {
    return (x * 31 + 7) ^ (x >>> 3);
  }

  public static void main(String[] args) throws Exception {
    OutOfMemoryError.class.getName(); // A full heap could not resolve it.
    fills = args[1].equals("fills");
    Runtime.getRuntime().addShutdownHook(new Till());
    for (int i = Integer.parseInt(args[0]); i > 0; i--) {
      sum += price(i);
    }
    while (!new File("stop").exists()) {
      sum += price(sum);
      Thread.sleep(50);
    }
    System.exit(3);
  }

  @Override
  public void run() {
    try {
      Thread.sleep(1_000);
    } catch (InterruptedException e) {
      return;
    }
    // The agent frees its tables after the first error, so one would leave room.
    for (int errors = 0; fills && errors < 6; ) {
      try {
        gathered = new Object[] {gathered};
      } catch (OutOfMemoryError full) {
        errors++;
      }
    }
  }
}
