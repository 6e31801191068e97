#!/bin/sh
# A child inherits its parent's variables with --seed, and its exit lets await pass for the deploy's name.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Parent.java" "$here/../child-jvm-becomes-a-seeder/Helper.java"
home=${launcher%/*}
[ -d "$home/lib" ] || home=$home/target/fleetwarm

# try MAIN_CLASS TIMEOUT
try() {
  LD_PRELOAD=$home/lib/libfleetwarm.so FLEETWARM_OPTIONS="--seed --batch --program * --name $1" "$bin/java" -cp classes "$1" 2>got.err
  echo "exit $?" >got
  if "$launcher" await --name "$1" --timeout "$2" >&2; then echo "await passes"; else echo "await fails"; fi >>got
}

try Parent 2s
printf '%s\n' 'exit 0' 'await fails' >expected
compare "a seeder that starts a helper JVM"
try Helper 300s
printf '%s\n' 'exit 0' 'await passes' >expected
compare "control: the helper alone"
finish
