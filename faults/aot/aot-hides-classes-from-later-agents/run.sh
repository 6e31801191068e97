#!/bin/sh
# With --aot, an agent that the service attaches in main never sees the service's classes.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/aot.sh"
cat >Main.java <<'END'
import java.lang.instrument.*;
import java.nio.file.*;
import java.security.ProtectionDomain;

public class Main {
  public static void main(String[] a) throws Exception {
    if (a.length > 0) {
      com.sun.tools.attach.VirtualMachine.attach("" + ProcessHandle.current().pid()).loadAgent("weaver.jar", a[0]);
    }
    System.out.println("fee " + Fees.fee());
  }

  public static void agentmain(String file, Instrumentation instrumentation) throws Exception {
    byte[] woven = Files.readAllBytes(Path.of(file));
    instrumentation.addTransformer(new ClassFileTransformer() {
      public byte[] transform(ClassLoader l, String name, Class<?> c, ProtectionDomain d, byte[] in) {
        return "Fees".equals(name) ? woven : null;
      }
    });
  }
}
END
compile attaching -cp v1 Main.java
"$bin/jar" cfe app.jar Main -C attaching . -C v1 Fees.class
echo 'Agent-Class: Main' >manifest && "$bin/jar" cfm weaver.jar manifest
jvm="$jvm -Djdk.attach.allowAttachSelf -XX:+EnableDynamicAgentLoading"

prepare -jar app.jar
start 'control: no agent' -jar app.jar
end_of_control
used_cache
start 'main attaches an agent' -jar app.jar v2/Fees.class
grep -qx 'fee 2' expected || broken "plain java does not weave: $(cat expected.err)"
finish
