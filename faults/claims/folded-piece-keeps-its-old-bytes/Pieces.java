import java.lang.reflect.Field;
import sun.misc.Unsafe;

/** Writes into each result of a concatenation, which may share its bytes with a piece. */
public class Pieces {
  private static final long BYTES_OF_A_STRING = Unsafe.ARRAY_OBJECT_INDEX_SCALE == 4 ? 20 : 24;

  static String[] few(String text, Object object) {
    return new String[] {"ab" + text, text + "cd", "ef" + object, "gh" + text + "ij"};
  }

  static String[] many(String text, int number) {
    return new String[] {text + "kl" + text, "mn" + text + text, "\u0100p" + number + "\0q" + text};
  }

  public static void main(String[] args) throws Exception {
    for (int i = 0, calls = Integer.parseInt(args[0]); i < calls; i++) {
      String text = i % 2 == 0 ? "" : "s";
      few(text, text);
      many(text, i);
    }
    System.in.read();
    Field theUnsafe = Unsafe.class.getDeclaredField("theUnsafe");
    theUnsafe.setAccessible(true);
    Unsafe unsafe = (Unsafe) theUnsafe.get(null);
    for (String text : new String[] {"", "s", "", "s"}) {
      for (String[] results : new String[][] {few(text, text), many(text, 7)}) {
        for (String result : results) {
          byte[] bytes = (byte[]) unsafe.getObject(result, BYTES_OF_A_STRING);
          System.out.println(java.util.Arrays.toString(bytes));
          bytes[0] += args[1].equals("writes") ? 1 : 0;
        }
      }
    }
  }
}
