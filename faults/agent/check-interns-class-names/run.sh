#!/bin/sh
# The agent asks classes for their names, which interns those and so changes what intern() returns.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
cat >Registry.java <<'END'
import java.util.Vector;
public class Registry {
  static class Seats {
    static int taken(Vector seats) {
      return seats.size();
    }
  }

  public static void premain(String option) {}

  public static void main(String[] a) throws Exception {
    for (int i = Integer.parseInt(a[0]); i > 0; i--) Seats.taken(new Vector());
    System.in.read();
    for (String path : new String[] {"java/util/Vector", "java/lang/StackWalker", "java/lang/ThreadGroup"}) {
      String name = path.replace('/', '.');
      System.out.println(name + " is new: " + (name.intern() == name));
    }
  }
}
END
compile classes Registry.java
echo 'Premain-Class: Registry' >manifest
"$bin/jar" cfm idle.jar manifest -C classes Registry.class
jvm="$jvm -XX:CompileCommand=quiet -XX:CompileCommand=exclude,Registry::main -cp classes"
for agent in -Dagent=none -javaagent:idle.jar; do
  seed $agent Registry 200000
  plain $agent Registry 20
  warm "Registry\$Seats.taken" $agent Registry 20
  compare "with $agent"
done
finish
