import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.lang.management.ManagementFactory;

/**
 * Takes DESCENTS DEPTH [TEXT]. It works until a while after the JVM's log has the text, and then
 * goes deep once.
 */
public class Descent {
  static int enter(int left) {
    return Ring.step0(left);
  }

  public static void main(String[] args) throws Exception {
    for (int i = Integer.parseInt(args[0]); i > 0; i--) enter(1);
    System.in.read();
    if (args.length > 2) workUntil(args[2]);
    try {
      System.out.println(enter(Integer.parseInt(args[1])) + " levels");
    } catch (StackOverflowError e) {
      System.out.println(e);
    }
  }

  static void workUntil(String text) throws Exception {
    var clock = ManagementFactory.getThreadMXBean();
    try (var log = new FileInputStream("installs.log");
        var answers = new FileOutputStream("/dev/null")) {
      log.readAllBytes();
      String news = "";
      for (long endNs = Long.MAX_VALUE; clock.getCurrentThreadCpuTime() < endNs; ) {
        answers.write(new byte[1 << 20]);
        news = news.substring(news.lastIndexOf('\n') + 1) + new String(log.readAllBytes());
        if (endNs == Long.MAX_VALUE && news.contains(text)) {
          endNs = clock.getCurrentThreadCpuTime() + 3_000_000_000L;
        }
      }
    }
  }
}
