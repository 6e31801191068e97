/** Gives up on a statement that a native library is still working on, and exits with 3. */
public class Job {
  static native void execute();

  static native boolean hasBegun();

  static int mix(int x) {
    return (x * 31 + 7) ^ (x >>> 3);
  }

  public static void main(String[] args) throws Exception {
    System.load(new java.io.File("store.so").getAbsolutePath());
    long sum = 0;
    for (int i = 0; i < 30_000_000; i++) sum += mix(i);
    new Thread(Job::execute).start();
    while (!hasBegun()) Thread.sleep(10);
    System.out.println("ready " + sum);
    System.in.read();
    System.out.println("gave up");
    System.exit(3);
  }
}
