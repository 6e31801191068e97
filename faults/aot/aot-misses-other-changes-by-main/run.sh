#!/bin/sh
# With --aot, stale classes run after main has changed the class path or the module path in other ways than by a new jar.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/aot.sh"
mkdir -p shop/shop fees/fees
cat >shop/shop/Main.java <<'END'
package shop;

public class Main {
  public static void main(String[] a) throws Exception {
    if (a[0].equals("exit")) return;
    if (a.length > 1) System.out.println("first " + new fees.First().getClass().getName());
    new ProcessBuilder("sh", "-c", a[0]).start().waitFor();
    try {
      System.out.println("fee " + fees.Fees.fee());
    } catch (NoClassDefFoundError e) {
      System.out.println(e);
    }
  }
}
END
echo 'module shop { requires fees; }' >shop/module-info.java
echo 'module fees { exports fees; }' >fees/module-info.java
echo 'package fees; public class First {}' >fees/fees/First.java
for fee in 1 2; do
  echo "package fees; public class Fees { public static int fee() { return $fee; } }" >fees/fees/Fees.java
  compile f$fee fees/module-info.java fees/fees/*.java
  "$bin/jar" -c -0 --date 2020-01-01T00:00:00Z -f fees$fee.jar -C f$fee .
done
compile s -p fees1.jar shop/module-info.java shop/shop/Main.java
echo 'Class-Path: patch.jar fees.jar' >manifest
"$bin/jar" cfem main.jar shop.Main manifest -C s shop
"$bin/jar" cf shop.jar -C s .

restore() { rm -rf fees.jar patch.jar empty/* && cp fees1.jar fees.jar && touch -t 202001010000 fees.jar; }

# change TITLE ARGUMENT...: main runs the command among the arguments.
change() {
  title=$1
  shift
  restore
  plain "$@"
  restore
  timeout 60 "$launcher" java --aot aot -- $jvm -Xlog:class+load,aot:file=loads.log::filecount=0 "$@" </dev/null >got 2>got.err
  echo "exit $?" >>got
  if [ "$1" = -p ]; then used_cache_for_the_jdk; else used_cache; fi
  compare "$title"
}

# control ARGUMENT...
control() {
  restore
  prepare "$@" : first
  change "control: $*" "$@" :
  cmp -s expected got && { [ "$1" = -p ] || grep -q 'Fees source: shared objects file' loads.log; } ||
    broken "the control failed: $(cat report got.err)"
}

mkdir empty
control -jar main.jar
change 'a jar is written in place, and keeps its size and time' -jar main.jar 'cat fees2.jar >fees.jar; touch -t 202001010000 fees.jar'
change 'a jar is deleted' -jar main.jar 'rm fees.jar'
change 'an absent jar appears' -jar main.jar 'cp fees2.jar patch.jar'
change 'a jar is replaced after its first use' -jar main.jar 'rm fees.jar; cp fees2.jar fees.jar' first
control -cp shop.jar:empty:fees.jar shop.Main
change 'a class appears in a folder before its jar' -cp shop.jar:empty:fees.jar shop.Main 'cp -r f2/fees empty' first
control -p shop.jar:fees.jar -m shop/shop.Main
change "a module's jar is replaced" -p shop.jar:fees.jar -m shop/shop.Main 'rm fees.jar; cp fees2.jar fees.jar'

# The only jar is open from the start, also for a class that the cache lacks.
for fee in 1 2; do "$bin/jar" cf whole$fee.jar -C s shop -C f$fee fees; done
restore() { rm -f whole.jar && cp whole1.jar whole.jar && touch -t 202001010000 whole.jar; }
restore
prepare -cp whole.jar shop.Main exit
change 'the only jar is replaced' -cp whole.jar shop.Main 'rm whole.jar; cp whole2.jar whole.jar'
finish
