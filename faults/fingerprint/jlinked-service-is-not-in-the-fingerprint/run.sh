#!/bin/sh
# All services that jlink has put into a runtime image share one fingerprint.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
mkdir -p src/shop
echo 'module shop {}' >src/module-info.java
for v in 1 2; do
  cat >src/shop/Main.java <<END
package shop;
public class Main {
  static int mix(int x) { return (x * 31 + 7) ^ (x >>> 3); }
  static int fee(int x) { return x & $v; }

  public static void main(String[] a) throws Exception {
    long sum = 0;
    for (int i = 0; i < 30_000_000; i++) sum += mix(i) & 1;
    System.in.read();
    sum = 0;
    for (int i = 0; i < 30_000_000; i++) sum += fee(i);
    System.out.println("fees " + sum);
  }
}
END
  compile v$v/mods/shop src/module-info.java src/shop/Main.java
  "$bin/jlink" -p v$v/mods --add-modules shop,java.instrument --output v$v/image >jlink.log 2>&1 ||
    broken "$(cat jlink.log)"
done

# Each folder runs on its own image. A checkout's launcher has been built by now.
JAVA_HOME=image
two_builds 'control: the module on the module path' v1 v2 -- $jvm -p mods -m shop/shop.Main ||
  broken "the control failed"
two_builds 'the module in the image' v1 v2 -- $jvm -m shop/shop.Main || wrong=1
exit "$wrong"
