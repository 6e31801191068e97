import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;

/** A method that calls itself through a handle. */
public class Steps {
  static final MethodHandle AGAIN = again();

  static MethodHandle again() {
    try {
      return MethodHandles.lookup()
          .findStatic(Steps.class, "count", MethodType.methodType(int.class, int.class));
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  static int count(int left) throws Throwable {
    return left == 0 ? 0 : 1 + (int) AGAIN.invokeExact(left - 1);
  }

  static int other(int value) {
    return value % 7 + 1;
  }

  public static void main(String[] args) throws Throwable {
    for (int i = 0, calls = Integer.parseInt(args[0]); i < calls; i++) {
      count(i % 4);
    }
    for (int i = 0, calls = Integer.parseInt(args[0]); i < calls; i++) {
      other(i);
    }
    System.in.read();
  }
}
