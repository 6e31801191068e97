#!/bin/sh
# With --aot, a -javaagent never sees the service's classes, which run without its changes.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/aot.sh"
cat >Weaver.java <<'END'
import java.lang.instrument.*;
import java.nio.file.*;
import java.security.ProtectionDomain;

/** Puts the class file that its option names in the place of Fees. Without one it does nothing. */
public class Weaver {
  public static void premain(String file, Instrumentation instrumentation) throws Exception {
    if (file == null) return;
    byte[] woven = Files.readAllBytes(Path.of(file));
    instrumentation.addTransformer(new ClassFileTransformer() {
      public byte[] transform(ClassLoader l, String name, Class<?> c, ProtectionDomain d, byte[] in) {
        return name != null && name.endsWith("Fees") ? woven : null;
      }
    });
  }
}
END
compile weaver Weaver.java
echo 'Premain-Class: Weaver' >manifest && "$bin/jar" cfm weaver.jar manifest -C weaver .

prepare -jar app1.jar
start 'control: no agent' -jar app1.jar
used_cache
start 'control: class path, prepared without the agent' -javaagent:weaver.jar=v2/Fees.class -jar app1.jar
end_of_control

prepare -javaagent:weaver.jar -jar app1.jar
start 'class path, prepared with the agent idle' -javaagent:weaver.jar=v2/Fees.class -jar app1.jar

mkdir src && echo 'module shop {}' >src/module-info.java
for fee in 1 2; do
  {
    echo 'package shop;'
    cat Main.java
  } >src/Main.java
  echo "package shop; public class Fees { public static int fee() { return $fee; } }" >src/Fees.java
  compile m$fee src/*.java
done
"$bin/jar" cf shop.jar -C m1 .
prepare -p shop.jar -m shop/shop.Main
start 'module path, prepared without the agent' -javaagent:weaver.jar=m2/shop/Fees.class -p shop.jar -m shop/shop.Main
finish
