#!/bin/sh
# With --aot and a relative module path, a service that was copied to another folder reads its resources from the jar in the old one.
. "$(dirname "$0")/../../lib/common.sh"
unset CLASSPATH
mkdir -p src/shop build/mods
echo 'module shop {}' >src/module-info.java
cat >src/shop/Main.java <<'END'
package shop;

public class Main {
  public static void main(String[] a) throws Exception {
    try (var in = Main.class.getResource("fee.txt").openStream()) {
      System.out.print("fee " + new String(in.readAllBytes()));
    }
  }
}
END
compile classes src/module-info.java src/shop/Main.java

release() { echo "$1" >classes/shop/fee.txt && "$bin/jar" cf build/mods/shop.jar -C classes .; }

# start TITLE FOLDER LAUNCHER_OPTION...
start() {
  title=$1 folder=$2
  shift 2
  (
    cd "$folder" && "$bin/java" $jvm -p mods -m shop/shop.Main
    echo "exit $?"
  ) </dev/null >expected 2>expected.err
  (
    cd "$folder" && "$launcher" java "$@" -- $jvm -p mods -m shop/shop.Main
    echo "exit $?"
  ) </dev/null >got 2>got.err
  compare "$title"
}

release 1
(cd build && "$launcher" prepare --aot aot -- $jvm -p mods -m shop/shop.Main) </dev/null >prepare.log 2>&1 ||
  echo "prepare refused: $(tail -1 prepare.log)"
cp -a build app
start 'control: in the folder where it was prepared' build --aot aot
release 2
start 'control: the copy, without --aot' app
[ "$wrong" = 0 ] || broken "the control failed: $(cat report got.err)"

start 'the copy, after the next release was built in the old folder' app --aot aot
rm -rf build
start 'the copy, where the old folder is absent, as in the last stage of an image' app --aot aot
finish
