import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.VarHandle;

/** Calls handles that it is given, and in the end null. */
public class Hooks {
  int count = 3;

  static int call(MethodHandle handle) throws Throwable {
    return (int) handle.invokeExact("abc");
  }

  static int read(VarHandle handle, Hooks hooks) {
    return (int) handle.get(hooks);
  }

  static void show(NullPointerException e) {
    System.out.println(e.getMessage());
    System.out.println(
        "  at " + e.getStackTrace()[0].getClassName() + "." + e.getStackTrace()[0].getMethodName());
  }

  public static void main(String[] args) throws Throwable {
    MethodHandle length =
        MethodHandles.lookup()
            .findVirtual(String.class, "length", MethodType.methodType(int.class));
    VarHandle count = MethodHandles.lookup().findVarHandle(Hooks.class, "count", int.class);
    for (int i = Integer.parseInt(args[0]); i > 0; i--) {
      call(length);
      read(count, new Hooks());
    }
    System.in.read();
    boolean isNull = args.length > 1;
    try {
      System.out.println(call(isNull ? null : length));
    } catch (NullPointerException e) {
      show(e);
    }
    try {
      System.out.println(read(isNull ? null : count, new Hooks()));
    } catch (NullPointerException e) {
      show(e);
    }
  }
}
