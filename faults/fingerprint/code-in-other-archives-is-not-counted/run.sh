#!/bin/sh
# The fingerprint misses an .ear or .zip in a --code folder, and the jar in an agent's Boot-Class-Path.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
cat >Host.java <<'END'
public class Host {
  public static void premain(String options) {}

  public static void main(String[] a) throws Exception {
    java.net.URL[] archives = {new java.io.File(a[0]).toURI().toURL()};
    new java.net.URLClassLoader(archives).loadClass("Main").getMethod("main", String[].class).invoke(null, (Object) a);
  }
}
END
compile host Host.java
printf 'Premain-Class: Host\nBoot-Class-Path: agent-core.jar\n' >manifest
for v in 1 2; do
  write_service classes$v $v
  for kind in jar ear zip; do
    mkdir -p v$v/$kind && "$bin/jar" cf v$v/$kind/service.$kind -C classes$v .
  done
  "$bin/jar" cfm v$v/agent.jar manifest -C host .
  "$bin/jar" cf v$v/agent-core.jar -C classes$v Pricing.class
done
"$bin/jar" cf main.jar -C classes1 Main.class

two_builds 'control: --code FOLDER, with a .jar' v1 v2 --code jar -- $jvm -cp ../host Host jar/service.jar ||
  broken "the control failed"
for kind in ear zip; do
  two_builds "--code FOLDER, with a .$kind" v1 v2 --code $kind -- $jvm -cp ../host Host $kind/service.$kind || wrong=1
done
two_builds "an agent's Boot-Class-Path" v1 v2 -- $jvm -javaagent:agent.jar -cp ../main.jar Main || wrong=1
exit "$wrong"
