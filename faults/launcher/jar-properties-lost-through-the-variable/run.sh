#!/bin/sh
# Through a variable, or beside an archive of classes, a property for jars that main sets is lost.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/hello.sh"
cat >Version.java <<'END'
public class Version {
  public static void main(String[] a) {
    System.setProperty("jdk.util.jar.version", "11");
    System.out.println("version of jars: " + java.util.jar.JarFile.runtimeVersion().feature());
  }
}
END
compile classes Version.java
plain -cp classes Version
try 'control: the launcher' "$launcher" java -- $jvm -cp classes Version
end_of_control
try 'the variable' env LD_PRELOAD="$installed/lib/libfleetwarm.so" "$bin/java" $jvm -cp classes Version
"$bin/java" $jvm -Xshare:dump -XX:SharedArchiveFile=own.jsa >dump.log 2>&1 || broken "$(cat dump.log)"
set -- -Xshare:on -XX:SharedArchiveFile=own.jsa -cp classes Version
plain "$@"
try 'an archive of classes' "$launcher" java -- $jvm "$@"
try 'both' env LD_PRELOAD="$installed/lib/libfleetwarm.so" "$bin/java" $jvm "$@"
finish
