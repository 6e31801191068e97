#!/bin/sh
# Under "prepare --aot", a service has other arguments, variables, input, descriptors or signals than plain java gives it, or outlives a signal.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/hello.sh"
cat >Main.java <<'END'
import java.io.*;

public class Main {
  static String read(String path) throws IOException {
    return new String(new FileInputStream(path).readAllBytes(), "ISO-8859-1");
  }

  public static void main(String[] a) throws Exception {
    if (a[0].equals("wait")) {
      try (Writer out = new FileWriter("pid")) { out.write("" + ProcessHandle.current().pid()); }
      Thread.sleep(120_000);
    }
    try (PrintStream out = new PrintStream("got")) {
      out.println("arguments " + read("/proc/self/cmdline").replaceAll(".*main.jar", "").hashCode());
      out.println("variables " + read("/proc/self/environ").hashCode());
      out.println("input " + System.in.read() + ", descriptor 7 " + read("/proc/self/fd/7").length());
      out.println("SIGUSR1 " + (Long.parseLong(read("/proc/self/status").split("SigIgn:\t")[1].substring(8, 16), 16) >> 9 & 1));
    }
  }
}
END
compile main Main.java
"$bin/jar" cfe main.jar Main -C main .

run() {
  (trap '' USR1 && exec env LC_ALL=C a.b=c JAVA_TOOL_OPTIONS=-Dx=1 "$@" $jvm -jar main.jar "$(printf '\351')" '') \
    <Main.java 7<Hello.java >log 2>&1 || cat log >got
}
run "$bin/java"
mv got expected
run "$installed/fleetwarm" prepare --aot aot --
compare 'what the service has'

"$installed/fleetwarm" prepare --aot stopped --while 'exec sleep 120' -- $jvm -jar main.jar wait </dev/null >got 2>&1 &
until [ -s pid ]; do
  kill -0 $! || broken "$(cat got)"
  sleep 0.1
done
kill $!
wait $!
echo "exit $?" >>got
ls -A stopped >>got
! grep -qs main.jar "/proc/$(cat pid)/cmdline" || echo 'the service runs on' >>got
printf 'fleetwarm: a signal has stopped the run, so no cache was made.\nexit 1\n' >expected
compare SIGTERM
finish
