import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Field;
import sun.misc.Unsafe;

/** Overwrites a handle's bound argument once its input has ended, in the way that it is told. */
public class Rate {
  static final MethodHandle HANDLE =
      MethodHandles.insertArguments(MethodHandles.identity(int.class), 0, 123_456);

  static int handle() throws Throwable {
    return (int) HANDLE.invokeExact();
  }

  static int other(int number) {
    return 31 * number;
  }

  static void both(int number) throws Throwable {
    handle();
    other(number);
  }

  public static void main(String[] args) throws Throwable {
    Field theUnsafe = Unsafe.class.getDeclaredField("theUnsafe");
    theUnsafe.setAccessible(true);
    Unsafe unsafe = (Unsafe) theUnsafe.get(null);
    Field argument = HANDLE.getClass().getDeclaredField("argI0");
    long offset = args[1].equals("asked-early") ? unsafe.objectFieldOffset(argument) : 12;
    argument.setAccessible(true);
    if (args[1].equals("opened-early")) argument.getInt(HANDLE);
    for (int i = Integer.parseInt(args[0]); i > 0; i--) both(i);
    System.in.read();
    if (args[1].startsWith("opened")) {
      argument.setInt(HANDLE, 9);
    } else if (!args[1].equals("never")) {
      while (unsafe.getInt(HANDLE, offset) != 123_456) offset += Integer.BYTES;
      unsafe.putInt(HANDLE, offset, 9);
    }
    System.out.println(handle());
  }
}
