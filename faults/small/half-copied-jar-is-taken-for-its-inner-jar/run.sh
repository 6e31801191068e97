#!/bin/sh
# A half-copied plugin jar that carries another jar is taken for that one, and its classes stay missing once the copy has ended.
# shellcheck disable=SC2094
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/small/small.sh"
guest classes "$here/Shop.java"
echo 'public class Zone {}' >Zone.java
guest plugin Zone.java
seq 3000 >plugin/table.txt
seq 1000 >data.txt
"$bin/jar" cf plugin/lib.jar data.txt || broken "no inner jar"
"$bin/jar" cf0 nested.jar -C plugin lib.jar -C plugin table.txt -C plugin Zone.class || broken "no jar"
"$bin/jar" cf0 flat.jar -C plugin table.txt -C plugin Zone.class || broken "no jar"

# history JAR: the first request finds its first 8,192 bytes, and the second all of it.
history() {
  rm -f got
  head -c 8192 "$1" >plugin.jar
  {
    echo Zone
    until [ -s got ]; do sleep 0.1; done
    cat "$1" >plugin.jar
    echo Zone
  } | timeout 60 "$launcher" replay -cp classes --plugin-path plugin.jar Shop >got 2>got.err
}

printf '! java.lang.ClassNotFoundException\nZone\n' >expected
history flat.jar
cmp -s expected got || broken "the control, with no inner jar, differs: $(cat got got.err)"
history nested.jar
compare "a jar with a jar in it; expected is what runtime/README.md says"
finish
