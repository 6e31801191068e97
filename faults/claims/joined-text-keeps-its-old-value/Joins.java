import java.lang.reflect.Field;
import sun.misc.Unsafe;

/** Writes into the texts that it joins, and never asks the VM where a string's fields lie. */
public class Joins {
  static String chain(int number, String name) {
    return new StringBuilder().append("no.").append(number).append(" is ").append(name).toString();
  }

  static String texts(String name) {
    return new StringBuilder("dear ").append(name).toString();
  }

  static String plus(int number, String name) {
    return "line " + number + " of " + name;
  }

  /** With an empty operand, the result shares its bytes with the site's own piece. */
  static String shares(String suffix) {
    return "piece" + suffix;
  }

  static void overwrite() throws Exception {
    Field theUnsafe = Unsafe.class.getDeclaredField("theUnsafe");
    theUnsafe.setAccessible(true);
    Unsafe unsafe = (Unsafe) theUnsafe.get(null);
    long bytesAt = Unsafe.ARRAY_OBJECT_INDEX_SCALE == 4 ? 20 : 24;
    ((byte[]) unsafe.getObject("no.", bytesAt))[0] = 'N';
    unsafe.putObject(" is ", bytesAt, " was once ".getBytes());
    unsafe.putObject("dear ", bytesAt, "hi ".getBytes());
    unsafe.putObject("line ", bytesAt, "paragraph ".getBytes());
    ((byte[]) unsafe.getObject(shares(""), bytesAt))[0] = 'n';
  }

  public static void main(String[] args) throws Exception {
    for (int i = 0, calls = Integer.parseInt(args[0]); i < calls; i++) {
      chain(i, "Ada");
      texts("Ada");
      plus(i, "Ada");
      shares(i % 2 == 0 ? "" : "s");
    }
    System.in.read();
    if (args[1].equals("last")) {
      overwrite();
    }
    for (String name : new String[] {"Ada", null, "", "\u0100da"}) {
      for (int number : new int[] {7, Integer.MIN_VALUE}) {
        System.out.println(chain(number, name) + texts(name) + plus(number, name) + shares(name));
      }
    }
  }
}
