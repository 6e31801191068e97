import java.io.IOException;

/** Its shutdown hook delivers the results, which takes until its input ends, and may fail. */
public class Job {
  static long sum;

  static int mix(int x) {
    return (x * 31 + 7) ^ (x >>> 3);
  }

  static void deliver(boolean fails) {
    try {
      System.in.read();
      if (fails) {
        throw new IOException("the upload failed");
      }
    } catch (IOException e) {
      Runtime.getRuntime().halt(3); // In a hook, System.exit would block.
    }
  }

  public static void main(String[] args) {
    Runtime.getRuntime().addShutdownHook(new Thread(() -> deliver(args[0].equals("fails"))));
    for (int i = 0; i < 30_000_000; i++) {
      sum += mix(i);
    }
  }
}
