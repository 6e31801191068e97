#!/bin/sh
# A lock's next turn goes to a virtual thread that the exit has stopped, so the seeder's threads are never woken, and its last code is lost.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Job.java"
jvm="$jvm -cp classes -Djdk.virtualThreadScheduler.parallelism=1 --add-opens java.base/jdk.internal.ref=ALL-UNNAMED --add-opens java.base/java.lang.ref=ALL-UNNAMED"
printf 'done\nsaved\n' >expected

# serve WAY
serve() {
  named="--name $1"
  rm -f seeder.json
  try_to_seed Job "$1"
  grep -x "done" seeder.out >got
  if grep -qs '"published_saved": [1-9]' seeder.json; then echo saved >>got; fi
}
serve alone
cmp -s expected got || broken "the control failed: $(cat got)"
serve waits
compare "a virtual thread is next in line"
finish
