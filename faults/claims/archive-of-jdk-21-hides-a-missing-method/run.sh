#!/bin/sh
# With an archive on JDK 21, shared code for a call of a method that its receiver lacks runs another method.
# shellcheck disable=SC2086
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
cat >Main.java <<'END'
public class Main {
  static class Plugin implements Face {
    public int size(int x) { return 50 + x; }
  }

  static int bonusOf(Face face, int x) { return face.bonus(x); }

  static int sizeOf(Face face, int x) { return face.size(x); }

  static String ask(Face face) {
    try {
      return sizeOf(face, 1) + " and " + bonusOf(face, 2);
    } catch (AbstractMethodError missing) {
      return "no bonus";
    }
  }

  public static void main(String[] a) throws Exception {
    Face face = new Plugin();
    for (int i = Integer.parseInt(a[0]); i > 0; i--) ask(face);
    System.in.read();
    System.out.println(ask(face));
  }
}
END
echo 'interface Face { int size(int x); default int bonus(int x) { return 1; } }' >Face.java
compile classes Face.java Main.java
echo 'interface Face { int size(int x); int bonus(int x); }' >Face.java
compile classes Face.java
"$bin/jar" cf service.jar -C classes .

# With one arena, the service's names lie below the JDK's. So the archive sorts the two methods anew.
MALLOC_ARENA_MAX=1 "$bin/java" $jvm -XX:ArchiveClassesAtExit=own.jsa -cp service.jar Main 1 </dev/null >made.log 2>&1 ||
  broken "$(cat made.log)"
jvm="$jvm -XX:SharedArchiveFile=own.jsa -Xshare:on -cp service.jar"
seed Main 200000
! is_jdk_21 || grep -q '51 and 52' seeder.out || broken "the archive has not misled the seeder's own code: $(cat seeder.out)"
plain Main 20
warm_and_judged Main.sizeOf Main.bonusOf 'no entry' Main 20
compare "the 21st call"
finish
