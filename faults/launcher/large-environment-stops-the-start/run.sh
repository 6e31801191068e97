#!/bin/sh
# The launcher fails if two copies of the environment fit into ARG_MAX, but not together with the arguments.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/../../lib/launcher/Show.java"
large=$(printf %100000s '')

# try COUNT: so many variables of 100 kB, and three such options, under an ARG_MAX of 2 MiB.
try() {
  count=$1
  set -- prlimit --stack=8388608 env spring.profiles.active=prod 'db-host=a "b" ${c} \ #' _1=mine
  for i in $(seq "$count"); do set -- "$@" "LARGE_$i=$large"; done
  names='spring.profiles.active db-host _1 _fleetwarm1 references removals'
  "$@" "$bin/java" $jvm "-Da=$large" "-Db=$large" "-Dc=$large" -cp classes Show $names >expected 2>&1 || broken "$(cat expected)"
  "$@" "$launcher" java -- $jvm "-Da=$large" "-Db=$large" "-Dc=$large" -cp classes Show $names >got 2>got.err
  compare "$count large variables"
}

try 5
[ "$wrong" = 0 ] || broken "the control failed: $(cat report)"
try 10
try 17
cat got.err
finish
