#!/bin/sh
# Two releases with no name are one build if they differ only in a class that a loader reads from outside the roots.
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
two_builds "neither a name nor --code tells the releases apart" v1 v2 -- $jvm -cp ../host Host
