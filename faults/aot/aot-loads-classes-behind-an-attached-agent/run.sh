#!/bin/sh
# With --aot, an attached agent that asks findLoadedClass while it transforms has the JVM load that class, and never sees it.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/aot.sh"
cat >Main.java <<'END'
import java.lang.instrument.*;
import java.nio.file.*;
import java.security.ProtectionDomain;

public class Main {
  static class Order {}

  public static void main(String[] a) throws Exception {
    if (a.length > 0) {
      com.sun.tools.attach.VirtualMachine.attach("" + ProcessHandle.current().pid()).loadAgent("weaver.jar", a[0]);
    }
    new Order();
    Runnable print = () -> System.out.println("fee " + Fees.fee());
    print.run();
  }

  public static void agentmain(String file, Instrumentation instrumentation) throws Exception {
    byte[] woven = Files.readAllBytes(Path.of(file));
    var find = ClassLoader.class.getDeclaredMethod("findLoadedClass", String.class);
    find.setAccessible(true);
    instrumentation.addTransformer(new ClassFileTransformer() {
      public byte[] transform(ClassLoader l, String name, Class<?> c, ProtectionDomain d, byte[] in) {
        try {
          if ("Main$Order".equals(name)) System.out.println(find.invoke(l, "Fees"));
        } catch (ReflectiveOperationException e) {
          System.out.println(e);
        }
        return "Fees".equals(name) ? woven : null;
      }
    });
  }
}
END
compile attaching -cp v1 Main.java
"$bin/jar" cfe app.jar Main -C attaching . -C v1 Fees.class
echo 'Agent-Class: Main' >manifest && "$bin/jar" cfm weaver.jar manifest
jvm="$jvm -Djdk.attach.allowAttachSelf -XX:+EnableDynamicAgentLoading --add-opens=java.base/java.lang=ALL-UNNAMED"

prepare -jar app.jar
start 'control: no agent' -jar app.jar
end_of_control
grep -q 'Fees source: shared objects file' loads.log || broken "the cache was not used: $(cat prepare.log got.err)"
start 'main attaches an agent' -jar app.jar v2/Fees.class
grep -qx 'fee 2' expected || broken "plain java does not weave: $(cat expected.err)"
used_cache
# An agent may change lambdas in the JDK's code that makes them, as OpenTelemetry's does.
if grep 'Main..Lambda.* source: shared objects file' loads.log; then wrong=1; fi
finish
