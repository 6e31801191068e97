#!/bin/sh
# A jar is not in the fingerprint if the manifest that names it lies in a folder of jars, or is that of a Launcher-Agent-Class.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
cat >Host.java <<'END'
public class Host {
  public static void agentmain(String options) {}

  public static void main(String[] a) throws Exception {
    java.net.URL[] jars = {new java.io.File("plugins/service.jar").toURI().toURL()};
    new java.net.URLClassLoader(jars).loadClass("Main").getMethod("main", String[].class).invoke(null, (Object) a);
  }
}
END
compile host Host.java
echo 'Class-Path: ../ext/pricing.jar' >plugin.mf
printf 'Launcher-Agent-Class: Host\nBoot-Class-Path: ext/pricing.jar\n' >agent.mf
for v in 1 2; do
  write_service classes$v $v
  mkdir -p v$v/plugins v$v/ext
  "$bin/jar" cf v$v/ext/pricing.jar -C classes$v Pricing.class
  "$bin/jar" cfm v$v/plugins/service.jar plugin.mf -C classes$v Main.class
  "$bin/jar" cfe v$v/host.jar Host -C host .
  "$bin/jar" cfem v$v/agent-app.jar Main agent.mf -C host . -C classes$v Main.class
done

two_builds 'control: --code names the jar' v1 v2 --code plugins/service.jar -- $jvm -jar host.jar ||
  broken "the control failed"
two_builds '--code names its folder' v1 v2 --code plugins -- $jvm -jar host.jar || wrong=1
two_builds 'the Boot-Class-Path of an executable jar' v1 v2 -- $jvm -jar agent-app.jar || wrong=1
exit "$wrong"
