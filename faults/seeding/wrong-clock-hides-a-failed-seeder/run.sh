#!/bin/sh
# Under a name that is used again, await passes for the old fingerprint if the new seeder has failed and its clock was behind.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/seeding.sh"
compile classes "$here/../../lib/clients/Stepped.java"
gcc -shared -fPIC -o behind.so "$here/../wrong-clock-passes-await-for-old-build/behind.c" || broken "gcc failed"

# try FLAG PRELOAD
try() {
  seed_batch -cp classes Stepped build
  sleep 1
  LD_PRELOAD=$2 "$launcher" java --seed --batch --name case -- $jvm "$1" -cp classes Stepped fail </dev/null >server.out 2>&1
  grep -q 'no database' server.out || broken "$(cat server.out)"
  "$launcher" await --name case --timeout 0s >await.out 2>&1
  echo "await exits with $?" >got
}
echo 'await exits with 1' >expected
try -XX:MaxInlineLevel=14 ''
cmp -s expected got || broken "the control failed: $(cat await.out)"
compare "control: both clocks are right"
try -XX:MaxInlineLevel=13 "$work/behind.so"
compare "the new seeder's clock is ten minutes behind"
finish
