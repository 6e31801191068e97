#!/bin/sh
# A library's thread that attaches during a seeder's exit waits for good, so its destructor hangs and never flushes.
. "$(dirname "$0")/../../lib/common.sh"
gcc -shared -fPIC -pthread -I"$JAVA_HOME/include" -I"$JAVA_HOME/include/linux" -o log.so "$here/log.c" 2>gcc.log ||
  broken "$(cat gcc.log)"
compile classes "$here/Recorder.java"

run() {
  python3 "$here/../ended-seeder-finishes-a-native-call/drive.py" "$node" "$@" $jvm \
    --enable-native-access=ALL-UNNAMED -cp classes Recorder >got 2>got.err || broken "$(cat got got.err)"
}

printf 'exits\nflushed\nexit 0\n' >expected
run "$bin/java"
compare "control: plain java"
run "$launcher" java --seed --
compare "a seeder whose cache is paused during its exit"
finish
