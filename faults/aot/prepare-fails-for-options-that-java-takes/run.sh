#!/bin/sh
# "prepare --aot" makes no cache for a service with -XX:+AggressiveHeap, or with an old collector's flag that java is told to ignore.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/service.sh"
unset CLASSPATH
service Shop
echo 'it makes a cache' >expected

# try TITLE OPTION...
try() {
  title=$1
  shift
  "$bin/java" -Xmx1g "$@" -jar Shop.jar </dev/null >plain.log 2>&1 || broken "$(cat plain.log)"
  rm -rf aot
  if "$launcher" prepare --aot aot -- -Xmx1g "$@" -jar Shop.jar </dev/null >got 2>&1; then cp expected got; fi
  compare "$title: $*"
}
try control -XX:+IgnoreUnrecognizedVMOptions -XX:+UseParallelGC -XX:MaxPermSize=1g
[ "$wrong" = 0 ] || broken "$(cat report)"
try 'a flag that chooses the collector' -XX:+AggressiveHeap
try 'an ignored flag' -XX:+IgnoreUnrecognizedVMOptions -XX:+UseConcMarkSweepGC
finish
