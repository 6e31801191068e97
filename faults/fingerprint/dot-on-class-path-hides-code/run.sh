#!/bin/sh
# With "." on the class path, the jars below it in --code or loader.path do not count.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
cat >Host.java <<'END'
public class Host {
  public static void main(String[] a) throws Exception {
    java.net.URL[] jars = {new java.io.File("plugins/service.jar").toURI().toURL()};
    new java.net.URLClassLoader(jars).loadClass("Main").getMethod("main", String[].class).invoke(null, (Object) a);
  }
}
END
compile host Host.java
echo 'Class-Path: .' >manifest
for v in 1 2; do
  write_service classes$v $v
  mkdir -p v$v/plugins
  "$bin/jar" cf v$v/plugins/service.jar -C classes$v .
  "$bin/jar" cfe v$v/host.jar Host -C host .
  "$bin/jar" cfem v$v/dot.jar Host manifest -C host .
done

two_builds 'control: --code plugins, -cp host.jar' v1 v2 --code plugins -- $jvm -cp host.jar Host ||
  broken "the control failed"
two_builds '--code plugins, -cp .:host.jar' v1 v2 --code plugins -- $jvm -cp .:host.jar Host || wrong=1
two_builds '--code plugins, a manifest with "Class-Path: ."' v1 v2 --code plugins -- $jvm -jar dot.jar || wrong=1
needs_code plugins '-Dloader.path=plugins, -cp .:host.jar' v1 v2 -- $jvm -Dloader.path=plugins -cp .:host.jar Host || wrong=1
exit "$wrong"
