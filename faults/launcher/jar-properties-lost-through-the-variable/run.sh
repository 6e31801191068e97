#!/bin/sh
# Through JDK_JAVA_OPTIONS, a property for jars that main sets is lost.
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
try 'the variable' env JDK_JAVA_OPTIONS="@$installed/conf/java.options -agentlib:instrument=$installed/lib/hotspot/agent.jar" \
  "$bin/java" $jvm -cp classes Version
finish
