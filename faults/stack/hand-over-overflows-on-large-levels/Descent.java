import java.io.FileInputStream;

/**
 * Takes DESCENTS DEPTH [TEXT]. It works without recursing until the JVM's log has the text, and
 * then goes deep once.
 */
public class Descent {
  static byte[] from = new byte[16 << 20];
  static byte[] to = new byte[16 << 20];
  static int bytes;

  static int walk(int left) {
    System.arraycopy(from, 0, to, 0, bytes);
    return 1 + Ring.step0(left);
  }

  static int bridge(int left) {
    return left == 0 ? 0 : back(left - 1);
  }

  /** No sample shows it, so the hand-over sees no cycle. */
  static int back(int left) {
    return walk(left);
  }

  public static void main(String[] args) throws Exception {
    for (int i = Integer.parseInt(args[0]); i > 0; i--) walk(3);
    System.in.read();
    if (args.length > 2) {
      bytes = from.length;
      try (var log = new FileInputStream("installs.log")) {
        log.readAllBytes();
        for (String news = ""; !news.contains(args[2]); news += new String(log.readAllBytes())) {
          walk(0);
        }
      }
      bytes = 0;
    }
    try {
      System.out.println(walk(Integer.parseInt(args[1])) + " levels");
    } catch (StackOverflowError e) {
      System.out.println(e);
    }
  }
}
