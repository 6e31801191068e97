#!/bin/sh
# Two builds have one fingerprint if a class in a folder of --code has changed places with its copy in a subfolder.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
write_service c29 29
write_service c35 35
cat >src/Host.java <<'END'
import java.net.*;

public class Host {
  public static void main(String[] a) throws Exception {
    var loader = new URLClassLoader(new URL[] {new java.io.File("plugin").toURI().toURL()});
    loader.loadClass("Main").getMethod("main", String[].class).invoke(null, (Object) a);
  }
}
END
for fee in 29 35; do
  mkdir -p "v$fee/host"
  compile "v$fee/host" src/Host.java
  cp -r "c$fee" "v$fee/plugin"
done
two_builds "control: no copy" v29 v35 --code plugin -- $jvm -cp host Host || broken "the control failed"
cp -r c35 v29/plugin/previous
cp -r c29 v35/plugin/previous
two_builds "each keeps the other release in previous/" v29 v35 --code plugin -- $jvm -cp host Host
