#!/bin/sh
# A library's thread that attaches for each callback runs the service's Java code long after a seeder's exit.
. "$(dirname "$0")/../../lib/common.sh"
gcc -shared -fPIC -pthread -I"$JAVA_HOME/include" -I"$JAVA_HOME/include/linux" -o queue.so "$here/queue.c" 2>gcc.log ||
  broken "$(cat gcc.log)"
compile classes "$here/Consumer.java"

run() {
  python3 "$here/../ended-seeder-finishes-a-native-call/drive.py" "$node" "$@" $jvm \
    --enable-native-access=ALL-UNNAMED -cp classes Consumer >got 2>got.err || broken "$(cat got got.err)"
}

printf 'exits\nexit 3\n' >expected
run "$bin/java"
compare "control: plain java"
run "$launcher" java --seed --
compare "a seeder whose cache is paused during its exit"
finish
