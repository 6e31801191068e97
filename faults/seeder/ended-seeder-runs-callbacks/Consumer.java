/** Pays for each message that a library hands it, and exits with 3 at its input's end. */
public class Consumer {
  static native void subscribe();

  static void onMessage() {
    System.out.println("paid");
  }

  static int mix(int x) {
    return (x * 31 + 7) ^ (x >>> 3);
  }

  public static void main(String[] args) throws Exception {
    System.load(new java.io.File("queue.so").getAbsolutePath());
    subscribe();
    long sum = 0;
    for (int i = 0; i < 30_000_000; i++) sum += mix(i);
    System.out.println("ready " + sum);
    System.in.read();
    System.out.println("exits");
    System.exit(3);
  }
}
