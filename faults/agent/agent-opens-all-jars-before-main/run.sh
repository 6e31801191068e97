#!/bin/sh
# A jar of the class path that main fetches or updates before its first use is missed, or runs stale.
. "$(dirname "$0")/../../lib/common.sh"
cat >Main.java <<'END'
import java.io.File;

public class Main {
  public static void main(String[] a) {
    // As a service does that downloads a driver on its first start, or applies a pending update.
    new File("download.jar").renameTo(new File("driver.jar"));
    try {
      System.out.println(Driver.version());
    } catch (NoClassDefFoundError e) {
      System.out.println(e);
    }
  }
}
END
for v in 1 2; do
  echo "public class Driver { public static String version() { return \"driver $v\"; } }" >Driver.java
  compile v$v Main.java Driver.java
  "$bin/jar" cf driver$v.jar -C v$v Driver.class
done
echo 'Class-Path: driver.jar' >manifest
"$bin/jar" cfem app.jar Main manifest -C v1 Main.class
"$bin/jar" cf main.jar -C v1 Main.class

# try TITLE SET_UP ARGUMENT...
try() {
  title=$1 set_up="rm -f driver.jar download.jar; $2"
  shift 2
  eval "$set_up"
  plain "$@"
  eval "$set_up"
  "$launcher" java -- $jvm "$@" </dev/null >got 2>got.err
  echo "exit $?" >>got
  compare "$title"
}

try 'control: the jar is there at the start' 'cp driver2.jar driver.jar' -jar app.jar
[ "$wrong" = 0 ] || broken "the control failed: $(cat report)"
try 'main fetches the jar' 'cp driver2.jar download.jar' -jar app.jar
try 'main updates the jar' 'cp driver1.jar driver.jar; cp driver2.jar download.jar' -jar app.jar
try 'main updates the jar, with -cp' 'cp driver1.jar driver.jar; cp driver2.jar download.jar' -cp main.jar:driver.jar Main
finish
