import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Field;
import java.util.stream.Stream;
import sun.misc.Unsafe;

/** Overwrites each kind of static that shared code folds without the operator's word. */
public class Swaps {
  static final class Pair {
    int first = 1;
    int second = 2;
  }

  static final class Library {
    static final Unsafe UNSAFE;
    static final VarHandle HANDLE;
    static final long OFFSET;
    static final int[] TABLE = new int[3];
    static final Object OBJECT = new Pair();

    static {
      try {
        Field theUnsafe = Unsafe.class.getDeclaredField("theUnsafe");
        theUnsafe.setAccessible(true);
        UNSAFE = (Unsafe) theUnsafe.get(null);
        HANDLE = MethodHandles.lookup().findVarHandle(Pair.class, "first", int.class);
        OFFSET = UNSAFE.objectFieldOffset(Pair.class.getDeclaredField("first"));
      } catch (ReflectiveOperationException e) {
        throw new IllegalStateException(e);
      }
    }
  }

  static int handle(Pair pair) {
    return (int) Library.HANDLE.get(pair);
  }

  static int offset(Pair pair) {
    return Library.UNSAFE.getInt(pair, Library.OFFSET);
  }

  static int table() {
    return Library.TABLE.length;
  }

  static boolean object() {
    return Library.OBJECT instanceof Pair;
  }

  /** A filter's flags say that the size is no longer known. */
  static long number() {
    return Stream.of("a", "").filter(String::isEmpty).count();
  }

  static int other(int x) {
    return x % 7;
  }

  static long[] locate(Class<?> flags) throws Exception {
    long[] offsets = new long[5];
    int count = 0;
    for (String name : new String[] {"HANDLE", "OFFSET", "TABLE", "OBJECT"}) {
      offsets[count++] = Library.UNSAFE.staticFieldOffset(Library.class.getDeclaredField(name));
    }
    offsets[count] = Library.UNSAFE.staticFieldOffset(flags.getDeclaredField("NOT_SIZED"));
    return offsets;
  }

  static void overwrite(Class<?> flags, long[] offsets) throws Exception {
    Unsafe unsafe = Library.UNSAFE;
    VarHandle second = MethodHandles.lookup().findVarHandle(Pair.class, "second", int.class);
    unsafe.putObject(Library.class, offsets[0], second);
    unsafe.putLong(Library.class, offsets[1], Library.OFFSET + Integer.BYTES);
    unsafe.putObject(Library.class, offsets[2], new int[9]);
    unsafe.putObject(Library.class, offsets[3], "");
    unsafe.putInt(flags, offsets[4], 0);
  }

  public static void main(String[] args) throws Exception {
    Class<?> flags = Class.forName("java.util.stream.StreamOpFlag");
    long[] offsets = args[1].equals("early") ? locate(flags) : null;
    Pair pair = new Pair();
    for (int i = 0, calls = Integer.parseInt(args[0]); i < calls; i++) {
      handle(pair);
      offset(pair);
      table();
      object();
      number();
      other(i);
    }
    System.in.read();
    if (!args[1].equals("never")) {
      overwrite(flags, offsets != null ? offsets : locate(flags));
    }
    System.out.printf("%d %d %d %b %d%n", handle(pair), offset(pair), table(), object(), number());
  }
}
