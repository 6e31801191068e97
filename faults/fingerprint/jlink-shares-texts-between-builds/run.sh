#!/bin/sh
# With jlink --compress=1, two services that differ only in a text share a fingerprint.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
mkdir -p src/shop
echo 'module shop {}' >src/module-info.java
for v in 1 2; do
  echo "package shop; public class Main { public static void main(String[] a) throws Exception {
    System.in.read(); System.out.println(\"a fee of $v\"); } }" >src/shop/Main.java
  compile v$v/mods/shop src/module-info.java src/shop/Main.java
  "$bin/jlink" --compress=1 -p v$v/mods --add-modules shop,java.instrument --output v$v/image >jlink.log 2>&1 ||
    broken "$(cat jlink.log)"
done

# Each folder runs on its own image. A checkout's launcher has been built by now.
JAVA_HOME=image
two_builds 'control: the module on the module path' v1 v2 -- $jvm -p mods -m shop/shop.Main ||
  broken "the control failed"
two_builds 'the module in the image' v1 v2 -- $jvm -m shop/shop.Main || wrong=1
exit "$wrong"
