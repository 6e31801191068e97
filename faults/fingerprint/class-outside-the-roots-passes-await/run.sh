#!/bin/sh
# A seeder passes its await though it has run a class that no root holds, so two releases are one seeded build.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/seeding.sh"
cat >Host.java <<'END'
import java.net.*;
import java.nio.file.*;
public class Host {
  static int mix(int x) { return (x * 31 + 7) ^ (x >>> 3); }

  static void load(Path folder) throws Exception {
    System.out.println(new URLClassLoader(new URL[] {folder.toUri().toURL()}).loadClass("Rule"));
  }

  public static void main(String[] a) throws Exception {
    Path rules = Path.of("my rules");
    if (a[0].equals("unloaded")) {
      load(rules);
      System.gc();
    } else if (a[0].equals("deleted")) {
      Path copy = Files.copy(rules.resolve("Rule.class"), Files.createDirectory(Path.of("copy")).resolve("Rule.class"));
      load(copy.getParent());
      Files.delete(copy);
    }
    // A proxy comes from no file.
    java.lang.reflect.Proxy.newProxyInstance(Host.class.getClassLoader(), new Class<?>[] {Runnable.class}, (p, m, x) -> null);
    long sum = 0;
    for (int i = 0; i < 3_000_000; i++) sum += mix(i) & 1;
    if (!a[0].matches("unloaded|deleted")) load(rules);
    System.out.println(sum);
  }
}
END
echo 'public class Rule {}' >Rule.java
compile classes Host.java
compile 'my rules' Rule.java

# run NAME STATUS PATTERN OPTION...
run() {
  name=$1 status=$2 pattern=$3
  shift 3
  start_seeder "$name" --batch "$@" -- $jvm -cp classes Host "$name"
  wait $seeder && grep -q 'class Rule' "$name.log" || broken "$(cat "$name.log")"
  gate_and_log "$name" "$status" "$pattern"
}
run root 0 'is seeded' --code 'my rules'
[ "$wrong" = 0 ] || broken "the control failed: $(cat report)"
run plugin 0 'is seeded' --plugin-path 'my rules'
run data 0 'is seeded' --not-code 'my rules'
run nothing 1 'add --code /.*/my rules,'
run public 1 'add --code /.*/my rules,' --public '*'
run unloaded 1 'add --code /.*/my rules,'
run deleted 1 'outside its build: /.*/copy '
finish
