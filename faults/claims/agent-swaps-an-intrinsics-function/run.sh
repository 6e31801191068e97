#!/bin/sh
# Shared code keeps the intrinsic of a native method whose function an agent has swapped in JVMTI's event.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
gcc -shared -fPIC -I"$JAVA_HOME/include" -I"$JAVA_HOME/include/linux" -o clock.so "$here/clock.c" 2>gcc.log || broken "$(cat gcc.log)"
cat >Clock.java <<'END'
public class Clock {
  static boolean isFixed() { return System.currentTimeMillis() == 42; }

  static int twice(int x) { return 2 * x; }

  public static void main(String[] a) throws Exception {
    for (int i = Integer.parseInt(a[0]); i > 0; i--) twice(isFixed() ? 0 : i);
    System.in.read();
    System.out.println("the clock is fixed: " + isFixed());
  }
}
END
compile classes Clock.java
jvm="$jvm -agentpath:$work/clock.so -cp classes"
seed Clock 300000
plain Clock 20
warm Clock.isFixed Clock 20
control "with the clock left alone"
export FIXED=yes
plain Clock 20
grep -q true expected || broken "plain java keeps its clock: $(cat expected expected.err)"
warm_and_judged Clock.twice Clock.isFixed 'a function of its own' Clock 20
compare "the agent swaps the clock"
finish
