#!/bin/sh
# With --aot the JVM crashes, if its runtime has a module that the service does not use, with a class that is on the class path too.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/aot.sh"
echo 'public class Main { public static void main(String[] a) { System.out.println("fee " + lib.Fees.fee()); } }' >Main.java
echo 'package lib; public class Fees { public static int fee() { return 1; } }' >Fees.java
echo 'module tool {}' >module-info.java
compile service Main.java Fees.java
compile tool module-info.java Fees.java
"$bin/jar" cfe service.jar Main -C service .
jlink=$bin/jlink

# on_runtime MODULES TITLE
on_runtime() {
  rm -rf runtime
  "$jlink" -p tool --add-modules "$1" --generate-cds-archive --output runtime >jlink.log 2>&1 || broken "$(cat jlink.log)"
  JAVA_HOME=$work/runtime bin=$work/runtime/bin
  prepare -jar service.jar
  start "$2" -jar service.jar
}
on_runtime java.instrument "control: a runtime without that module"
used_cache
end_of_control
on_runtime java.instrument,tool "a runtime with it"
finish
