#!/bin/sh
# A JVM that may seed has wider profiles, so it rejects an AOT cache, or does not start with -XX:AOTMode=on.
# shellcheck disable=SC2086
. "$(dirname "$0")/../../lib/common.sh"
cat >Main.java <<'END'
public class Main {
  static int fee(int i) { return i % 7 * 3; }

  public static void main(String[] a) throws Exception {
    long sum = 0;
    for (int i = 0; i < 1000; i++) sum += fee(i);
    System.in.read();
    for (int i = 0; i < 300_000_000; i++) sum += fee(i);
    System.out.println("fee " + sum);
  }
}
END
compile classes Main.java
"$bin/jar" cfe app.jar Main -C classes .
# The first is the recipe of docs/aot.md.
"$bin/java" $jvm -XX:AOTCacheOutput=own.aot -XX:+UnlockDiagnosticVMOptions -XX:-AOTAdapterCaching -jar app.jar </dev/null >own.log 2>&1 || broken "$(cat own.log)"
"$bin/java" $jvm -XX:ArchiveClassesAtExit=own.jsa -jar app.jar </dev/null >own.log 2>&1 || broken "$(cat own.log)"
log=-Xlog:class+load:file=loads.log::filecount=0

# judge TITLE
judge() {
  grep -q 'Main source: shared objects file' loads.log || echo 'the cache was not used' >>got
  compare "$1"
}

for cache in '-XX:AOTCache=own.aot -XX:AOTMode=on' '-XX:SharedArchiveFile=own.jsa -Xshare:on'; do
  plain $cache -jar app.jar
  grep -q '^fee ' expected || broken "plain java does not take its cache: $(cat expected expected.err)"
  for role in --seed --auto-seed; do
    timeout 60 "$launcher" java $role -- $jvm $log $cache -jar app.jar </dev/null >got 2>got.err
    echo "exit $?" >>got
    judge "$role $cache"
  done
  seed $cache -jar app.jar
  instance Main.fee $log $cache -jar app.jar
  has_code || echo 'no shared code ran' >>got
  judge "an instance with $cache"
done
finish
