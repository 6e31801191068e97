#!/bin/sh
# Shared code that calls Math.floor through a constant handle gives another NaN than the interpreter.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
cat >Rounding.java <<'END'
import java.lang.invoke.*;
public class Rounding {
  static final MethodHandle FLOOR;

  static {
    try {
      FLOOR = MethodHandles.lookup().findStatic(Math.class, "floor", MethodType.methodType(double.class, double.class));
    } catch (ReflectiveOperationException e) {
      throw new AssertionError(e);
    }
  }

  static double byHandle(double x) throws Throwable {
    return (double) FLOOR.invokeExact(x);
  }

  static double directly(double x) {
    return Math.floor(x);
  }

  public static void main(String[] a) throws Throwable {
    for (int i = Integer.parseInt(a[0]); i > 0; i--) byHandle(i / 3.0);
    // These calls come last, so byHandle has had its chance once this has cached code.
    for (int i = Integer.parseInt(a[0]); i > 0; i--) directly(i / 3.0);
    System.in.read();
    double signalling = Double.longBitsToDouble(0x7ff00000000007a2L);
    System.out.println(Long.toHexString(Double.doubleToRawLongBits(byHandle(signalling))));
  }
}
END
compile classes Rounding.java
jvm="$jvm -XX:CompileCommand=quiet -XX:CompileCommand=exclude,Rounding::main -cp classes"
seed Rounding 200000
plain Rounding 200
warm Rounding.directly Rounding 200
compare "a signalling NaN in the 201st call"
finish
