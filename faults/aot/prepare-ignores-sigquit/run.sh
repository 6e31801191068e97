#!/bin/sh
# SIGQUIT makes "prepare --aot" print its threads where the folder's name belongs, and go on.
. "$(dirname "$0")/../../lib/common.sh"
cat >Main.java <<'END'
import java.nio.file.*;
public class Main {
  public static void main(String[] a) throws Exception {
    Files.writeString(Path.of("up"), "" + ProcessHandle.current().pid());
    Thread.sleep(40_000);
  }
}
END
compile classes Main.java
"$bin/jar" cfe app.jar Main -C classes .
echo "status 1, 0 bytes of output, the service has ended" >expected
for sign in TERM QUIT; do
  rm -rf aot up
  "$launcher" prepare --aot aot -- $jvm -jar app.jar </dev/null >out 2>prepare.log &
  preparing=$!
  until [ -s up ]; do
    kill -0 $preparing || broken "$(cat prepare.log)"
    sleep 0.1
  done
  end_children $sign $preparing
  wait $preparing
  echo "status $?, $(wc -c <out) bytes of output, the service $([ -e "/proc/$(cat up)" ] && echo runs || echo has ended)" >got
  compare "SIG$sign: $(cat prepare.log)"
done
finish
