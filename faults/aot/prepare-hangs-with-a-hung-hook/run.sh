#!/bin/sh
# "prepare --aot --while" never ends, also after SIGTERM, if the service's shutdown hook hangs.
. "$(dirname "$0")/../../lib/common.sh"
cat >Main.java <<'END'
import java.nio.file.*;
public class Main {
  public static void main(String[] a) throws Exception {
    Runtime.getRuntime().addShutdownHook(new Thread(() -> {
      while (Files.exists(Path.of("hang"))) java.util.concurrent.locks.LockSupport.parkNanos(100_000_000);
    }));
    Files.createFile(Path.of("up"));
    Thread.sleep(600_000);
  }
}
END
compile classes Main.java
"$bin/jar" cfe app.jar Main -C classes .
echo "it ends" >expected
ends_within() {
  for _ in $(seq "$1"); do
    kill -0 $child 2>/dev/null || return 0
    sleep 1
  done
  return 1
}
try() {
  rm -rf aot up
  "$launcher" prepare --aot aot --while 'until [ -e up ]; do sleep 0.1; done' -- $jvm -jar app.jar </dev/null >prepare.log 2>&1 &
  child=$!
  if ends_within 60 || { kill $child && ends_within 15; }; then echo "it ends"; else echo "it still waits after 60 s, a SIGTERM and 15 s more: '$(cat prepare.log)'"; fi >got
  rm -f hang
  wait $child
  compare "$1"
}
try "control: the hook ends"
[ "$wrong" = 0 ] || broken "$(cat report)"
touch hang
try "the hook hangs"
finish
