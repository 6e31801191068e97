/** Starts a library whose thread can call it, and exits at its input's end. */
public class Recorder {
  static native void start();

  static void onReport() {}

  static int mix(int x) {
    return (x * 31 + 7) ^ (x >>> 3);
  }

  public static void main(String[] args) throws Exception {
    System.load(new java.io.File("log.so").getAbsolutePath());
    start();
    long sum = 0;
    for (int i = 0; i < 30_000_000; i++) sum += mix(i);
    System.out.println("ready " + sum);
    System.in.read();
    System.out.println("exits");
    System.exit(0);
  }
}
