#!/bin/sh
# A seeder overrides the -XX:UseAVX of JAVA_TOOL_OPTIONS, or with -m uses other instructions than its instances, so its instances get none of its code.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
mkdir -p src/shop
echo 'module shop {}' >src/module-info.java
cat >src/shop/Main.java <<'END'
package shop;

public class Main {
  static int mix(int x) { return (x * 31 + 7) ^ (x >>> 3); }

  public static void main(String[] a) throws Exception {
    long sum = mix(0);
    System.in.read();
    for (int i = 0; i < 30_000_000; i++) sum += mix(i) & 1;
    System.out.println(sum);
  }
}
END
compile classes src/module-info.java src/shop/Main.java

# shellcheck disable=SC2317
has_verdict() {
  grep -q 'entry point' installs.log || "$launcher" explain --pid "$pid" 2>&1 | grep -q 'no entries for this build'
}

# try TITLE INSTANCE_OPTION ARGUMENT...: each try is a build of its own, by its MaxInlineLevel.
level=15
try() {
  title=$1 option=$2 level=$((level + 1))
  shift 2
  seed -XX:MaxInlineLevel=$level "$@"
  echo '"warm": 1' >expected
  instance_until has_verdict -XX:MaxInlineLevel=$level "$option" "$@"
  grep -o '"warm": .' instance.json >got
  compare "$title"
  grep -Eo '"(installed_from_cache|rejected_[a-z_]*)": [0-9]+' instance.json >>report
}

try 'control: -XX:UseAVX=1 on the command line' -Dx -XX:UseAVX=1 -cp classes shop.Main
try 'control: -cp' -Dx -cp classes shop.Main
[ "$wrong" = 0 ] || broken "the control failed: $(cat report)"
try '-m' -Dx -p classes -m shop/shop.Main
export JAVA_TOOL_OPTIONS=-XX:UseAVX=1
try '-XX:UseAVX=1 in JAVA_TOOL_OPTIONS of both' -Dx -cp classes shop.Main
finish
