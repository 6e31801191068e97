#!/bin/sh
# "prepare --aot --while" never ends if the service dies at its start and the command waits for it to be ready.
. "$(dirname "$0")/../../lib/common.sh"
cat >Main.java <<'END'
import java.nio.file.*;
public class Main {
  public static void main(String[] a) throws Exception {
    Files.readString(Path.of("settings"));
    Files.createFile(Path.of("up"));
    Thread.sleep(600_000);
  }
}
END
compile classes Main.java
"$bin/jar" cfe app.jar Main -C classes .
echo "it ends" >expected
try() {
  rm -rf aot up
  "$launcher" prepare --aot aot --while 'until [ -e up ]; do sleep 0.1; done' -- $jvm -jar app.jar </dev/null >prepare.log 2>&1 &
  child=$!
  for _ in $(seq 45); do
    if kill -0 $child 2>/dev/null; then sleep 1; fi
  done
  if kill -0 $child 2>/dev/null; then echo "it still waits after 45 s: $(head -1 prepare.log)"; else echo "it ends"; fi >got
  end_children TERM $child
  wait $child
  compare "$1"
}
touch settings
try "control: the service starts"
[ "$wrong" = 0 ] && [ -s aot/fleetwarm.aot ] || broken "$(cat report prepare.log)"
rm settings
try "main throws"
finish
