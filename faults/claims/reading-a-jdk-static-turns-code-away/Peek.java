import java.lang.reflect.Field;
import sun.misc.Unsafe;

/** Reads a static of String's through Unsafe, as fastjson2 does when it is first used. */
public class Peek {
  static int weigh(String text, int x) {
    return text.length() * x + text.charAt(0);
  }

  static void work(int calls) {
    for (int i = 0; i < calls; i++) {
      weigh("text", i);
    }
  }

  public static void main(String[] args) throws Exception {
    int calls = Integer.parseInt(args[0]);
    work(calls);
    Thread.sleep(Long.parseLong(args[2]));
    System.in.read();
    Field theUnsafe = Unsafe.class.getDeclaredField("theUnsafe");
    theUnsafe.setAccessible(true);
    Unsafe unsafe = (Unsafe) theUnsafe.get(null);
    if (args[1].equals("reads")) {
      Field compact = String.class.getDeclaredField("COMPACT_STRINGS");
      unsafe.getBoolean(String.class, unsafe.staticFieldOffset(compact));
    }
    work(calls);
    System.out.println("done");
    System.in.read();
  }
}
