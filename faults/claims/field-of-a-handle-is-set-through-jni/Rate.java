import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Field;

/** Has native code overwrite a handle's bound argument once its input has ended. */
public class Rate {
  static final MethodHandle HANDLE =
      MethodHandles.insertArguments(MethodHandles.identity(int.class), 0, 123_456);

  /** It goes by the name unless it is given the field. */
  static native void find(Object handle, Field field);

  static native void set(Object handle, int value);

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
    System.load(args[0]);
    String way = args[2];
    Field field = way.startsWith("reflected") ? HANDLE.getClass().getDeclaredField("argI0") : null;
    if (way.endsWith("early")) find(HANDLE, field);
    for (int i = Integer.parseInt(args[1]); i > 0; i--) both(i);
    System.in.read();
    if (way.endsWith("late")) find(HANDLE, field);
    if (!way.equals("never")) set(HANDLE, 9);
    System.out.println(handle());
  }
}
