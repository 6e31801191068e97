#!/bin/sh
# Shared code keeps the old value of a method handle's own field once native code has set that by an id from JVMTI.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
gcc -shared -fPIC -I"$JAVA_HOME/include" -I"$JAVA_HOME/include/linux" -o setter.so "$here/setter.c" 2>gcc.log || broken "$(cat gcc.log)"
cat >Rate.java <<'END'
import java.lang.invoke.*;
public class Rate {
  static final MethodHandle HANDLE = MethodHandles.insertArguments(MethodHandles.identity(int.class), 0, 123_456);

  static int handle() throws Throwable { return (int) HANDLE.invokeExact(); }

  static native void set(Object handle);

  public static void main(String[] a) throws Throwable {
    for (int i = Integer.parseInt(a[0]); i > 0; i--) handle();
    System.in.read();
    System.load(new java.io.File("setter.so").getAbsolutePath());
    if (a.length > 1) set(HANDLE);
    System.out.println(handle());
  }
}
END
compile classes Rate.java
jvm="$jvm --enable-native-access=ALL-UNNAMED -XX:CompileCommand=quiet -XX:CompileCommand=exclude,Rate::main -cp classes"
seed_public Rate 200000
plain Rate 140
warm Rate.handle Rate 140
control "with the handle left alone"
plain Rate 140 set
warm Rate.handle Rate 140 set
compare "a bound argument is overwritten after 140 calls"
finish
