#!/bin/sh
# With -Duser.dir, the file of "java Main.java" is looked for in the wrong folder, so two builds have one fingerprint.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
for fee in 29 35; do
  mkdir -p "v$fee/src" "run$fee"
  ln -s "../v$fee/src" "run$fee"
  echo "public class Main { public static void main(String[] a) throws Exception {
    System.in.read(); System.out.println(\"fee $fee\"); } }" >"v$fee/src/Main.java"
  echo "-Duser.dir=$work/v$fee" | tee "v$fee/options" >"run$fee/options"
done
# Without --source, java itself wants a file of that name in the current folder.
set -- -- $jvm @options --source 21 src/Main.java
needs_code src "control: user.dir is the current folder" v29 v35 "$@" || broken "the control failed"
needs_code src "user.dir is another folder" run29 run35 "$@"
