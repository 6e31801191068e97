import java.lang.invoke.VarHandle.AccessMode;
import jdk.internal.misc.Unsafe;

/** Writes a text into an object that the JDK keeps for its handles. */
public class Modes {
  static String name() {
    return AccessMode.GET_AND_BITWISE_XOR_RELEASE.methodName();
  }

  public static void main(String[] args) throws Exception {
    if (args[0].equals("writes")) {
      Unsafe unsafe = Unsafe.getUnsafe();
      long offset = unsafe.objectFieldOffset(AccessMode.class, "methodName");
      unsafe.putReference(AccessMode.GET_AND_BITWISE_XOR_RELEASE, offset, System.getenv("PIN"));
    }
    for (int i = 0; i < 40_000; i++) {
      name();
    }
  }
}
