#!/bin/sh
# A seeder passes its await though it has run a class that no root holds, so two releases are one seeded build.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/seeding.sh"
cat >Host.java <<'END'
public class Host {
  static int mix(int x) { return (x * 31 + 7) ^ (x >>> 3); }

  public static void main(String[] a) throws Exception {
    long sum = 0;
    for (int i = 0; i < 3_000_000; i++) sum += mix(i) & 1;
    // It comes last of all, and is never hot.
    var loader = new java.net.URLClassLoader(new java.net.URL[] {new java.io.File("my rules").toURI().toURL()});
    System.out.println(sum + " " + loader.loadClass("Rule"));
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
  start_seeder "$name" --batch "$@" -- $jvm -cp classes Host
  wait $seeder && grep -q 'class Rule' "$name.log" || broken "$(cat "$name.log")"
  gate "$*" "$status" "$pattern" --name "$name" --timeout 5m
}
run root 0 'is seeded' --code 'my rules'
[ "$wrong" = 0 ] || broken "the control failed: $(cat report)"
run plugin 0 'is seeded' --plugin-path 'my rules'
run data 0 'is seeded' --not-code 'my rules'
run nothing 1 'add --code /.*/my rules,'
run public 1 'add --code /.*/my rules,' --public '*'
finish
