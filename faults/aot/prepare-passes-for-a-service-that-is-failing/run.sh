#!/bin/sh
# "prepare --aot --while" exits with 0 and installs a cache if the service has failed and its shutdown hook outlasts the traffic.
. "$(dirname "$0")/../../lib/common.sh"
cat >Main.java <<'END'
import java.io.File;

public class Main {
  /** A graceful shutdown: it turns traffic away, and then drains its pools. */
  static void drain() {
    try {
      new File("closed").createNewFile();
      Thread.sleep(2000);
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }

  public static void main(String[] a) {
    Runtime.getRuntime().addShutdownHook(new Thread(Main::drain));
    System.err.println("no database");
    System.exit(3);
  }
}
END
compile classes Main.java
"$bin/jar" cfe app.jar Main -C classes .
echo fails >expected

# try TITLE SECONDS: the traffic ends so long after the service has turned it away.
try() {
  rm -rf aot closed
  if timeout -s KILL 100 "$launcher" prepare --aot aot --while "until [ -e closed ]; do sleep 0.1; done; sleep $2" -- \
    $jvm -jar app.jar </dev/null >prepare.log 2>&1; then echo passes; else echo fails; fi >got
  grep -q 'no database' prepare.log || broken "$(cat prepare.log)"
  compare "$1"
}
try "control: the traffic ends after the service's exit with 3" 8
[ "$wrong" = 0 ] || broken "$(cat report prepare.log)"
try "the traffic ends during that exit" 0
finish
