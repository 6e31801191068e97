#!/bin/sh
# After 32 starts with --auto-seed in a day that found no fitting file in their folder, a chosen seeder there makes no AOT cache, and does not say so.
. "$(dirname "$0")/../../lib/common.sh"
unset CLASSPATH
cat >Main.java <<'END'
public class Main {
  static long sum;

  static void serve() {
    for (int i = 0; i < 100_000; i++) sum = sum * 31 + i;
  }

  public static void main(String[] a) {
    while (new java.io.File("busy").exists()) serve();
  }
}
END
for release in 1 2 3; do
  echo "class Release$release {}" >Release$release.java
  compile v$release Main.java Release$release.java
  "$bin/jar" cfe app$release.jar Main -C v$release .
done

await_words() {
  deadline=$(($(date +%s) + $1))
  until grep -q "$2" seeder.out; do
    [ "$(date +%s)" -lt $deadline ] || return 1
    sleep 0.2
  done
}

# try EARLIER_STARTS JAR: the earlier starts have no cache, so none is chosen.
try() {
  rm -rf aot
  for _ in $(seq "$1"); do FLEETWARM_CACHE='' "$launcher" java --auto-seed --aot aot -- $jvm -jar app1.jar >/dev/null 2>&1; done
  : >busy
  : >seeder.out
  "$launcher" java --auto-seed --aot aot -- $jvm -jar "$2" </dev/null >seeder.out 2>&1 &
  seeder=$!
  await_words 240 'has saved the code for its traffic' && await_words 120 'published the AOT cache\|made no AOT cache'
  rm busy
  wait $seeder
  grep -q 'has saved the code for its traffic' seeder.out || broken "$(cat seeder.out)"
  echo "== after $1 starts of the last release; expected: it publishes an AOT cache; got:"
  cat seeder.out
  grep -q 'published the AOT cache' seeder.out
}
try 3 app2.jar || broken "the control failed"
try 32 app3.jar || wrong=1
finish
