#!/bin/sh
# A seeder fails await if a generated class has the CodeSource of a true copy of a root's jar, and that copy was deleted at once.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/newer-apis/apis.sh"
. "$here/../../lib/seeding.sh"
cat >Host.java <<'END'
import java.lang.classfile.ClassFile;
import java.lang.constant.ClassDesc;
import java.net.*;
import java.nio.file.*;

public class Host extends URLClassLoader {
  Host(URL jar) { super(new URL[] {jar}, null); }

  static int mix(int x) { return (x * 31 + 7) ^ (x >>> 3); }

  public static void main(String[] a) throws Exception {
    Path copy = Files.copy(Path.of("root/fees.jar"), Path.of("fees.jar"));
    Host loader = new Host(copy.toUri().toURL());
    loader.getResource("Fees.class");
    Files.delete(copy);
    Class<?> fees = loader.loadClass("Fees");
    if (a[0].equals("proxy")) {
      // As CGLIB and Byte Buddy do, it gives the proxy its model's domain.
      byte[] bytes = ClassFile.of().build(ClassDesc.of("Fees$$Proxy"), empty -> {});
      loader.defineClass("Fees$$Proxy", bytes, 0, bytes.length, fees.getProtectionDomain());
    }
    long sum = 0;
    for (int i = 0; i < 3_000_000; i++) sum += mix(i) & 1;
    System.out.println(fees + " " + sum);
  }
}
END
compile host Host.java
"$bin/jar" cf host.jar -C host .
echo 'public class Fees {}' >Fees.java
compile root Fees.java
"$bin/jar" cf root/fees.jar -C root Fees.class

run() {
  start_seeder "$1" --batch -- $jvm -cp host.jar:root/fees.jar Host "$1"
  wait $seeder && grep -q 'class Fees' "$1.log" || broken "$(cat "$1.log")"
  gate "$1" 0 'is seeded' --name "$1" --timeout 1m
}
run control
[ "$wrong" = 0 ] || broken "the control failed: $(cat report)"
run proxy
finish
