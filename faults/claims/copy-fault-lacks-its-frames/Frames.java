import java.util.Arrays;

/** Answers a bad request with its exception and the place that threw it. */
public class Frames {
  static final byte[] PACKET = new byte[8];

  static int payload(int length) {
    byte[] to = new byte[16];
    System.arraycopy(PACKET, 2, to, 0, length);
    return to[0];
  }

  static int names(Object[] values) {
    return Arrays.copyOf(values, values.length, String[].class).length;
  }

  static String handle(boolean isPayload, boolean isBad) {
    try {
      return isPayload
          ? "payload " + payload(isBad ? 7 : 4)
          : "names " + names(new Object[] {isBad ? (Object) 1 : "a"});
    } catch (RuntimeException e) {
      return e.getClass().getName() + " at " + e.getStackTrace()[0];
    }
  }

  /** Its seeder meets no bad request. */
  static int header(byte[] to, int length) {
    System.arraycopy(PACKET, 2, to, 0, length);
    return to[0];
  }

  public static void main(String[] args) throws Exception {
    for (int i = 0, calls = Integer.parseInt(args[0]); i < calls; i++) {
      handle(i % 2 == 0, i > 20 && i % 7 == 0);
    }
    // These calls come last, so the others have had their chance once this has cached code.
    for (int i = 0, calls = Integer.parseInt(args[0]); i < calls; i++) {
      header(new byte[16], i % 5);
    }
    System.in.read();
    System.out.println(handle(true, args[1].equals("bad")));
    System.out.println(handle(false, args[1].equals("bad")));
    try {
      header(new byte[16], args[1].equals("bad") ? 7 : 4);
    } catch (RuntimeException e) {
      System.out.println(e + " at " + e.getStackTrace()[0]);
    }
  }
}
