import java.lang.reflect.Field;
import java.util.Comparator;
import sun.misc.Unsafe;

/** Overwrites a static of String's, a literal, a cached box and the ordinal of its own enum. */
public class Edits {
  enum Tier {
    GOLD
  }

  record Fixed(int answer) implements Comparator<String> {
    @Override
    public int compare(String one, String other) {
      return answer;
    }
  }

  static int order() {
    return String.CASE_INSENSITIVE_ORDER.compare("", "");
  }

  static int literal() {
    return "an-open-text".charAt(0);
  }

  static int box() {
    return Integer.valueOf(-77);
  }

  static Object cached() {
    return Integer.valueOf(-77);
  }

  static int ordinal() {
    return Tier.GOLD.ordinal();
  }

  static long offset(Unsafe unsafe, Class<?> type, String field) throws Exception {
    return unsafe.objectFieldOffset(type.getDeclaredField(field));
  }

  static void overwrite(int pin) throws Exception {
    Field theUnsafe = Unsafe.class.getDeclaredField("theUnsafe");
    theUnsafe.setAccessible(true);
    Unsafe unsafe = (Unsafe) theUnsafe.get(null);
    long order = unsafe.staticFieldOffset(String.class.getField("CASE_INSENSITIVE_ORDER"));
    unsafe.putObject(String.class, order, new Fixed(pin));
    unsafe.putObject("an-open-text", offset(unsafe, String.class, "value"), ("" + pin).getBytes());
    unsafe.putInt(Integer.valueOf(-77), offset(unsafe, Integer.class, "value"), pin);
    unsafe.putInt(Tier.GOLD, offset(unsafe, Enum.class, "ordinal"), pin);
  }

  public static void main(String[] args) throws Exception {
    int pin = Integer.parseInt(System.getenv("PIN"));
    if (args[1].equals("first")) {
      overwrite(pin);
    }
    for (int i = 0, calls = Integer.parseInt(args[0]); i < calls; i++) {
      order();
      literal();
      box();
      cached();
      ordinal();
    }
    System.in.read();
    if (args[1].equals("last")) {
      overwrite(pin);
    }
    System.out.println(order() + " " + literal() + " " + box() + " " + ordinal());
  }
}
