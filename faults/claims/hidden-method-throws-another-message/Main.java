import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;

/** The argument is the number of calls before the input ends. */
public class Main {
  interface Fee {
    int of(int amount);
  }

  static final MethodHandle OF;

  static {
    try {
      OF =
          MethodHandles.lookup()
              .findVirtual(Fee.class, "of", MethodType.methodType(int.class, int.class));
    } catch (ReflectiveOperationException e) {
      throw new AssertionError(e);
    }
  }

  static int charge(Fee fee, int amount) {
    return fee.of(amount);
  }

  static int chargeByHandle(Fee fee, int amount) throws Throwable {
    return (int) OF.invokeExact(fee, amount);
  }

  static String refusal(boolean byHandle) throws Throwable {
    try {
      return "charged " + (byHandle ? chargeByHandle(new Legacy(), 1) : charge(new Legacy(), 1));
    } catch (IllegalAccessError e) {
      StackTraceElement[] frames = e.getStackTrace();
      return e.getMessage()
          + ", in "
          + frames[0].getMethodName()
          + " in "
          + frames[1].getMethodName();
    }
  }

  public static void main(String[] args) throws Throwable {
    // With so many receivers, a call stays one through the interface.
    Fee[] fees = {a -> 1, a -> 2, a -> 3, a -> 4, a -> 5, a -> 6, a -> 7, a -> 8, a -> 9};
    for (int i = Integer.parseInt(args[0]); i > 0; i--) {
      charge(fees[i % fees.length], i);
      chargeByHandle(fees[i % fees.length], i);
    }
    System.in.read();
    System.out.println(refusal(false));
    System.out.println(refusal(true));
  }
}
