#!/bin/sh
# Two releases are one seeded build if a loader reads their classes from a folder outside the roots, and gives them no location.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
cat >Host.java <<'END'
import java.nio.file.*;
public class Host extends ClassLoader {
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    try {
      byte[] bytes = Files.readAllBytes(Path.of("plugin", name + ".class"));
      return defineClass(name, bytes, 0, bytes.length);
    } catch (java.io.IOException e) {
      throw new ClassNotFoundException(name);
    }
  }

  public static void main(String[] a) throws Exception {
    new Host().loadClass("Main").getMethod("main", String[].class).invoke(null, (Object) a);
  }
}
END
compile host Host.java
for v in 1 2; do write_service v$v/plugin $v; done
two_builds "control: --code names the folder" v1 v2 --code plugin -- $jvm -cp ../host Host || broken "the control failed"
two_named "only --name tells the releases apart" v1 v2 -- $jvm -cp ../host Host
