#!/bin/sh
# What a native library writes to a pipe at a seeder's exit is lost, so a last record never arrives, and a destructor that stops its thread hangs.
# shellcheck disable=SC2086
. "$(dirname "$0")/../../lib/common.sh"
gcc -shared -fPIC -pthread -o audit.so "$here/audit.c" 2>gcc.log || broken "$(cat gcc.log)"
cat >Job.java <<'END'
import java.io.File;
import java.util.*;
public class Job {
  static native void log();

  static native void startWorker();

  public static void main(String[] a) {
    System.load(new File("audit.so").getAbsolutePath());
    log();
    if (a.length > 0) startWorker();
    Map<String, Integer> counts = new TreeMap<>();
    for (int i = 0; i < 100_000; i++) counts.merge(String.format("%03d", i % 500), 1, Integer::sum);
    System.out.println(counts.size());
  }
}
END
compile classes Job.java
jvm="$jvm --enable-native-access=ALL-UNNAMED -cp classes"

# outcome COMMAND...
outcome() {
  rm -f audit
  "$@" </dev/null 2>errors
  echo "exit $?"
  tries=0
  until [ -e audit ] || [ $((tries += 1)) -gt 600 ]; do sleep 0.1; done
  echo "the log has: $(cat audit)"
}
for worker in '' with-a-worker; do
  outcome "$bin/java" $jvm Job $worker >expected
  outcome "$launcher" java --name "job$worker" -- $jvm Job $worker >got
  cmp -s expected got || broken "the control, which does not seed, differs: $(cat got errors)"
  outcome "$launcher" java --name "job$worker" --seed -- $jvm Job $worker >got
  compare "a seeder $worker"
  # The second round would wait a minute for its destructor.
  [ "$wrong" = 0 ] || finish
done
finish
