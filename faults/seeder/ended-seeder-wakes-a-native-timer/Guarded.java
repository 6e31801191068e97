import java.net.InetAddress;
import java.net.ServerSocket;

/** Starts a library's watchdog, listens if it has an argument, and exits with 0. */
public class Guarded {
  static ServerSocket listener;

  static native void startWatchdog();

  static int mix(int x) {
    return (x * 31 + 7) ^ (x >>> 3);
  }

  public static void main(String[] args) throws Exception {
    System.load(new java.io.File("watchdog.so").getAbsolutePath());
    startWatchdog();
    if (args.length > 0) listener = new ServerSocket(0, 9, InetAddress.getLoopbackAddress());
    System.in.read();
    long sum = 0;
    for (int i = 0; i < 30_000_000; i++) sum += mix(i);
    System.out.println(sum);
    System.exit(0);
  }
}
