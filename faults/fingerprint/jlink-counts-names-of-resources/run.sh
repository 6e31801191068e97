#!/bin/sh
# With jlink --compress=1, an image with the same classes is another build if a resource has another name.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
mkdir -p src/shop
echo 'module shop {}' >src/module-info.java
echo 'package shop; public class Main { public static void main(String[] a) throws Exception { System.in.read(); } }' >src/shop/Main.java
compile mods/shop src/module-info.java src/shop/Main.java

# build COMPRESSION PAGE: prints the fingerprint of an image whose module has that page.
build() {
  rm -rf image mods/shop/*.html stats.json
  echo hello >"mods/shop/$2"
  "$bin/jlink" --compress="$1" -p mods --add-modules shop,java.instrument --output image >jlink.log 2>&1 || return
  JAVA_HOME=image "$launcher" java --seed --stats stats.json -- $jvm -m shop/shop.Main </dev/null >out 2>&1 || return
  statistic fingerprint stats.json | cut -c1-12 | grep .
}

build zip-1 page-1a2b.html >expected && build zip-1 page-3c4d.html >got || broken "$(cat jlink.log out)"
compare "control: --compress=zip-1"
build 1 page-1a2b.html >expected && build 1 page-1a2b.html >got || broken "$(cat jlink.log out)"
compare "control: --compress=1, and the same page"
[ "$wrong" = 0 ] || broken "a control failed: $(cat report)"
build 1 page-3c4d.html >got || broken "$(cat jlink.log out)"
compare "--compress=1, and a page with another name"
finish
