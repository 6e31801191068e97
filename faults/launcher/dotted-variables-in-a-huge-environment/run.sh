#!/bin/sh
# Under dash, a variable with a dot is dropped if the environment takes over half of ARG_MAX. So it is without GNU's env.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/../../lib/launcher/Show.java"
large=$(printf %100000s '')

# try COUNT: that many variables of 100 kB, under an ARG_MAX of 2 MiB.
try() {
  count=$1
  set -- prlimit --stack=8388608 env spring.profiles.active=prod
  for i in $(seq "$count"); do set -- "$@" "LARGE_$i=$large"; done
  "$@" "$bin/java" $jvm -cp classes Show spring.profiles.active >expected 2>&1 || broken "$(cat expected)"
  "$@" "$launcher" java -- $jvm -cp classes Show spring.profiles.active >got 2>got.err
  compare "$count large variables"
}

try 8
[ "$wrong" = 0 ] || broken "the control failed: $(cat report)"
try 12
cat got.err
finish
