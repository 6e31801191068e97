import java.util.Arrays;

/** Copies that the seeder has often had to check, or has seen fail. */
public class Copies {
  static final byte[] PACKET = new byte[8];

  static int payload(int length) {
    byte[] to = new byte[16];
    System.arraycopy(PACKET, 2, to, 0, length);
    return to[0];
  }

  static int narrow(Object[] from, String[] to) {
    System.arraycopy(from, 0, to, 0, from.length);
    return to.length;
  }

  static int names(Object[] values) {
    return Arrays.copyOf(values, values.length, String[].class).length;
  }

  static String answer(int kind, boolean isBad) {
    Object[] values = {"a", "b", isBad ? (Object) 1 : "c", "d"};
    String[] to = new String[4];
    try {
      return "ok "
          + (kind == 0 ? payload(isBad ? 7 : 4) : kind == 1 ? narrow(values, to) : names(values));
    } catch (RuntimeException e) {
      return e + Arrays.toString(to) + Arrays.toString(e.getStackTrace());
    }
  }

  public static void main(String[] args) throws Exception {
    // A seeder goes on until it gets some input.
    boolean seeds = args[0].equals("seed");
    for (int i = 0; i < 30 || (seeds && (i % 1000 != 0 || System.in.available() == 0)); i++) {
      answer(i % 3, i > 100 && i / 3 % 33 == 0);
      if (i == 99_000) {
        i = 1000;
        Thread.sleep(50);
      }
    }
    System.in.read();
    // Often enough for the JVM to give arraycopy code of its own, with collections in between.
    int digest = 0;
    for (int i = 0; i < 3000; i++) {
      String answer = answer(i % 3, i % 2 == 0);
      digest = 31 * digest + answer.hashCode();
      if (i < 6) System.out.println(answer);
      if (i % 1000 == 0) System.gc();
    }
    System.out.println(digest);
  }
}
