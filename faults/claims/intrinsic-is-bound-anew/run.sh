#!/bin/sh
# Shared code keeps the intrinsic of a native method that a library has bound to a function of its own.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
gcc -shared -fPIC -I"$JAVA_HOME/include" -I"$JAVA_HOME/include/linux" -o clock.so "$here/clock.c" 2>gcc.log || broken "$(cat gcc.log)"
cat >Clock.java <<'END'
public class Clock {
  static boolean isFixed() { return System.currentTimeMillis() == 42; }

  static int twice(int x) { return 2 * x; }

  static void fixIf(boolean now) { if (now) System.load(new java.io.File("clock.so").getAbsolutePath()); }

  public static void main(String[] a) throws Exception {
    fixIf(a[1].equals("early"));
    for (int i = Integer.parseInt(a[0]); i > 0; i--) twice(isFixed() ? 0 : i);
    System.in.read();
    fixIf(a[1].equals("late"));
    System.out.println("the clock is fixed: " + isFixed());
  }
}
END
compile classes Clock.java
jvm="$jvm --enable-native-access=ALL-UNNAMED -cp classes"
seed Clock 300000 never
plain Clock 20 never
warm Clock.isFixed Clock 20 never
control "with the clock left alone"
plain Clock 20 late
grep -q true expected || broken "plain java keeps its clock: $(cat expected expected.err)"
warm Clock.isFixed Clock 20 late
compare "it is bound after the code has gone in"
plain Clock 20 early
warm_and_judged Clock.twice Clock.isFixed 'a function of its own' Clock 20 early
compare "it is bound before the first call"
finish
