#!/bin/sh
# A child inherits JDK_JAVA_OPTIONS with --seed, and its exit lets await pass for the deploy's name.
export FLEETWARM_AWAIT_LATEST=true
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Parent.java" "$here/../child-jvm-becomes-a-seeder/Helper.java"
home=${launcher%/*}
[ -d "$home/lib" ] || home=$home/target/fleetwarm

# try MAIN_CLASS TIMEOUT
try() {
  JDK_JAVA_OPTIONS="@$home/conf/java.options @$home/conf/seeder.options \
-javaagent:$home/lib/hotspot/agent.jar=--seed;--batch;--program=*;--name=$1" "$bin/java" -cp classes "$1" 2>got.err
  echo "exit $?" >got
  grep -o 'not seeding: --seed is inherited' got.err >>got
  if "$launcher" await --name "$1" --timeout "$2" >&2; then echo "await passes"; else echo "await fails"; fi >>got
}

try Parent 2s
printf '%s\n' 'exit 0' 'not seeding: --seed is inherited' 'await fails' >expected
compare "a seeder that starts a helper JVM"
try Helper 300s
printf '%s\n' 'exit 0' 'await passes' >expected
compare "control: the helper alone"
finish
