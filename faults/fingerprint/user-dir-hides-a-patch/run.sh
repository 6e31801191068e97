#!/bin/sh
# With -Duser.dir, a relative --patch-module is looked for in the wrong folder, so two builds have one fingerprint.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
mkdir -p src/shop empty
echo 'module shop {}' >src/module-info.java
for fee in 0 29 35; do
  echo "package shop; public class Main { public static void main(String[] a) throws Exception {
    System.in.read(); System.out.println(\"fee $fee\"); } }" >src/shop/Main.java
  compile "v$fee/patch" src/module-info.java src/shop/Main.java
  [ $fee = 0 ] || rm "v$fee/patch/module-info.class"
  mkdir "run$fee"
  echo "-Duser.dir=$work/v$fee" | tee "v$fee/options" >"run$fee/options"
done
set -- -- $jvm @options -p "$work/v0/patch" --patch-module shop=patch -m shop/shop.Main
two_builds "control: user.dir is the current folder" v29 v35 "$@" || broken "the control failed"
two_builds "user.dir is another folder" run29 run35 "$@"
