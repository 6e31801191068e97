#!/bin/sh
# If a manifest's link is swapped to a folder without code, an instance that goes on loading classes from the old folder gets the code of a build without them.
. "$(dirname "$0")/../../lib/common.sh"
cat >Shop.java <<'END'
import java.nio.file.*;

public class Shop {
  static int mix(int x) { return (x * 31 + 7) ^ (x >>> 3); }

  public static void main(String[] a) throws Exception {
    Shop.class.getResource("shop.properties");
    Files.writeString(Path.of("started"), "");
    long sum = 0;
    for (int i = 0; i < 20; i++) sum += mix(i);
    System.in.read();
    for (int i = 0; i < 30_000_000; i++) sum += mix(i) & 1;
    System.out.println(sum + " " + Class.forName(Shop.class.getModule(), "Patch"));
  }
}
END
echo 'class Patch {}' >Patch.java
compile classes Shop.java
compile patched Patch.java
echo 'Class-Path: conf/' >manifest
"$bin/jar" cfme app.jar manifest Shop -C classes .
mkdir empty
ln -s empty conf
sleep 1
seed -jar app.jar

# try TARGET: the link is set before the node answers.
try() {
  ln -sfn patched conf
  rm started
  sleep 1
  kill -STOP "$node"
  (
    for _ in $(seq 200); do [ -e started ] || sleep 0.05; done
    [ "$1" = patched ] || ln -sfn "$1" conf
    kill -CONT "$node"
  ) &
  instance Shop.mix -jar app.jar
  wait $!
  grep -q 'class Patch' got || broken "it has not loaded the old folder's class: $(cat got got.err)"
  echo 'it stays cold' >expected
  if has_code; then echo "it runs the other build's code"; else cat expected; fi >got
  compare "the link leads to $1"
}
try patched
[ "$wrong" = 0 ] || broken "the control failed: $(cat report)"
try empty
finish
