import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Field;
import java.util.List;
import java.util.function.IntSupplier;
import sun.misc.Unsafe;

/** Writes into the objects that its statics hold, once its input has ended. */
public class Tariff {
  private static final long AFTER_THE_HEADER = 12;
  static final IntSupplier LAMBDA = always(5);
  static final List<Object> LIST = List.of("five");
  static final Integer BOX = 5000;
  static final String TEXT = "5".repeat(3);
  static final MethodHandle HANDLE =
      MethodHandles.insertArguments(MethodHandles.identity(int.class), 0, 5);

  static IntSupplier always(int number) {
    return () -> number;
  }

  static int lambda() {
    return LAMBDA.getAsInt();
  }

  static Object list() {
    return LIST.get(0);
  }

  static int box() {
    return BOX;
  }

  static String text(int number) {
    return TEXT + number + TEXT.charAt(0) + TEXT.length();
  }

  static int handle() throws Throwable {
    return (int) HANDLE.invokeExact();
  }

  static List<Object> all() throws Throwable {
    return List.of(lambda(), list(), box(), text(1), handle());
  }

  public static void main(String[] args) throws Throwable {
    for (int i = Integer.parseInt(args[0]); i > 0; i--) all();
    System.in.read();
    Field theUnsafe = Unsafe.class.getDeclaredField("theUnsafe");
    theUnsafe.setAccessible(true);
    Unsafe unsafe = (Unsafe) theUnsafe.get(null);
    if (args[1].equals("objects")) {
      unsafe.putInt(LAMBDA, AFTER_THE_HEADER, 9);
      unsafe.putObject(LIST, AFTER_THE_HEADER, "nine");
      unsafe.putInt(BOX, AFTER_THE_HEADER, 9000);
      long bytes = unsafe.objectFieldOffset(String.class.getDeclaredField("value"));
      unsafe.putObject(TEXT, bytes, "9999".getBytes());
    } else if (args[1].equals("handle")) {
      for (Field field : HANDLE.getClass().getDeclaredFields()) {
        if (field.getType() == int.class) unsafe.putInt(HANDLE, unsafe.objectFieldOffset(field), 9);
      }
    }
    System.out.println(all());
  }
}
