#!/bin/sh
# Shared code keeps the intrinsic of a native method that gets another function once that code has gone in.
# shellcheck disable=SC2086
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
gcc -shared -fPIC -I"$JAVA_HOME/include" -I"$JAVA_HOME/include/linux" -o swap.so "$here/swap.c" 2>gcc.log || broken "$(cat gcc.log)"
cat >Main.java <<'END'
public class Main {
  static native void listen();

  static native void unbind(Class<?> type);

  static int price(int bits) { return bits == 0 ? 0 : (int) Float.intBitsToFloat(bits); }

  static int twice(int x) { return 2 * x; }

  public static void main(String[] a) throws Exception {
    System.load(new java.io.File("swap.so").getAbsolutePath());
    String way = a[1];
    boolean isBound = way.equals("never") || way.equals("unbound");
    if (isBound) Float.intBitsToFloat(0);
    boolean listensEarly = !way.equals("never") && !way.equals("late");
    if (listensEarly) listen();
    for (int i = Integer.parseInt(a[0]); i > 0; i--) twice(price(isBound && i % 2 == 0 ? 0x40400000 + i : 0));
    System.in.read();
    if (way.equals("late")) listen();
    if (way.equals("unbound")) unbind(Float.class);
    System.out.println(price(0x40400000) + " cents");
  }
}
END
compile classes Main.java
jvm="$jvm --enable-native-access=ALL-UNNAMED -cp classes"
seed Main 300000 never
plain Main 20 never
warm Main.price Main 20 never
control "with no agent"
swapped() {
  plain Main 20 $1
  grep -q ^42 expected || broken "plain java keeps its function: $(cat expected expected.err)"
}
swapped first
warm_and_judged Main.twice Main.price 'another function' Main 20 first
compare "an agent listens from the start, and the first call comes late"
swapped late
warm Main.price Main 20 late
compare "an agent begins to listen before the first call"
swapped unbound
warm Main.price Main 20 unbound
compare "the method is unbound, and bound again"
finish
