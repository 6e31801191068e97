#!/bin/sh
# What a seeder published before it met the copy of an undeclared plugin stays, and another release installs it.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
cat >Host.java <<'END'
import java.net.*;
import java.nio.file.*;
public class Host {
  static int boot(int x) { return (x * 17 + 3) ^ (x >>> 5); }

  public static void main(String[] a) throws Exception {
    long sum = 0;
    for (int i = 0; i < 30_000_000; i++) sum += boot(i);
    Thread.sleep(5000);
    Path copy = Files.createTempDirectory(Path.of("."), "copy");
    for (String name : new String[] {"Main.class", "Pricing.class"}) Files.copy(Path.of("plugin", name), copy.resolve(name));
    URL[] plugin = {copy.toUri().toURL()};
    new URLClassLoader(plugin).loadClass("Main").getMethod("main", String[].class).invoke(null, (Object) a);
  }
}
END
compile host Host.java
for v in 1 2; do write_service v$v/plugin $v; done
two_builds "control: --code names the folder" v1 v2 --code plugin -- $jvm -cp ../host Host || broken "the control failed"
two_named "only --name tells the releases apart" v1 v2 -- $jvm -cp ../host Host
