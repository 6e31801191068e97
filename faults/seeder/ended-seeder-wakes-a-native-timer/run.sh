#!/bin/sh
# To free its ports, an ended seeder signals every thread. That ends a native library's sleep, so its timer fires an hour early.
. "$(dirname "$0")/../../lib/common.sh"
gcc -shared -fPIC -pthread -o watchdog.so "$here/watchdog.c" 2>gcc.log || broken "$(cat gcc.log)"
compile classes "$here/Guarded.java"
job='--enable-native-access=ALL-UNNAMED -cp classes Guarded'

# seeder NAME [listens]
seeder() {
  plain $job ${2-}
  "$launcher" java --seed --name "$1" -- $jvm $job ${2-} </dev/null >got 2>got.err
  echo "exit $?" >>got
}

seeder control
compare "control: a seeder with no port"
seeder case listens
compare "a seeder with a port"
finish
