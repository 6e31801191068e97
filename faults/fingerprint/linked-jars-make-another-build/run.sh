#!/bin/sh
# A folder of links to the same jars is another build than a folder of copies, if a manifest names a jar beside it.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
mkdir -p src/shop && echo 'package shop; public class App { public static void main(String[] a) throws Exception { System.in.read(); } }' >src/shop/App.java
echo 'package fees; public class Fees {}' >Fees.java
compile app src/shop/App.java
compile fees Fees.java

# fingerprint FOLDER
fingerprint() {
  sleep 2 | "$launcher" java --stats stats.json -- $jvm -p "$1" -m app/shop.App >out 2>&1 || broken "$(cat out)"
  statistic fingerprint stats.json | cut -c1-12
}

# both TITLE MANIFEST
both() {
  rm -rf store copies links && mkdir -p store/app store/fees copies links
  echo "$2" >manifest
  "$bin/jar" cfm store/app/app.jar manifest -C app .
  "$bin/jar" cf store/fees/fees.jar -C fees .
  cp store/*/*.jar copies
  ln -s "$work"/store/*/*.jar links
  a=$(fingerprint copies) b=$(fingerprint links)
  [ ${#a} = 12 ] && [ ${#b} = 12 ] || broken "$a $b"
  echo "== $1"
  echo "expected: one fingerprint"
  echo "got:      $a for copies, $b for links"
  [ "$a" = "$b" ]
}

both 'control: no Class-Path' 'Built-By: shop' || broken "the control failed"
both 'Class-Path: fees.jar, which a module path ignores' 'Class-Path: fees.jar' || wrong=1
exit "$wrong"
