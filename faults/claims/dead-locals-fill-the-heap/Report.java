/** Reads a document, decodes it and renders it. No stage needs the input of the one before it. */
public class Report {
  static byte[] read(int size) {
    return new byte[size];
  }

  static byte[] convert(byte[] from) {
    byte[] to = new byte[from.length];
    to[0] = (byte) (from[0] + 1);
    return to;
  }

  static int render(int size) {
    byte[] raw = read(size);
    byte[] decoded = convert(raw);
    byte[] checked = convert(decoded);
    byte[] rendered = convert(checked);
    return rendered[0] + rendered.length;
  }

  /** Small requests, with a pause after the first few, and then one of so many megabytes. */
  public static void main(String[] args) throws Exception {
    long sum = 0;
    for (int i = 0; i < 2_000_000; i++) {
      if (i == 20) {
        System.in.read();
      }
      sum += render(100 + i % 100);
    }
    System.out.println("small requests: " + sum);
    try {
      System.out.println("a large one: " + render(Integer.parseInt(args[0]) << 20));
    } catch (OutOfMemoryError e) {
      System.out.println("a large one: " + e);
    }
  }
}
