#!/bin/sh
# The agent seals a page of libjvm.so that a profiler has opened, so the JVM crashes when that profiler stops.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
gcc -shared -fPIC -I"$JAVA_HOME/include" -I"$JAVA_HOME/include/linux" -o opener.so "$here/opener.c" 2>gcc.log || broken "$(cat gcc.log)"
cat >Main.java <<'END'
public class Main {
  static int twice(int x) { return 2 * x; }

  public static void main(String[] a) throws Exception {
    for (int i = Integer.parseInt(a[0]); i > 0; i--) twice(i);
    System.in.read();
    System.out.println(twice(21));
  }
}
END
compile classes Main.java
jvm="$jvm -cp classes"
seed Main 300000
plain Main 20
warm Main.twice Main 20
control "with no profiler"
jvm="$jvm -agentpath:$work/opener.so"
plain Main 20
grep -qx 'exit 0' expected || broken "plain java fails: $(cat expected expected.err)"
# shellcheck disable=SC2086
"$launcher" java --seed -- $jvm Main 300000 </dev/null >got 2>got.err
echo "exit $?" >>got
compare "a seeder"
if [ "$wrong" = 0 ]; then
  warm Main.twice Main 20
  compare "an instance"
fi
finish
