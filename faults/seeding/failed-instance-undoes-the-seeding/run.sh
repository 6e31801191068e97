#!/bin/sh
# An instance of the small runtime that exits with an error wipes out the share of a seeder that succeeded, so await fails.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/small/small.sh"
guest classes "$here/../cut-off-seeder-loses-its-kept-share/Till.java"

# traffic FILE: sends requests until that file exists, and then what it holds.
traffic() {
  until [ -e "$1" ]; do
    seq 500
    sleep 0.1
  done
  cat "$1"
}
gate() { "$launcher" await --name "$name" --timeout "$1" >await.out 2>&1; }

# try NAME STATUS: an ordinary instance runs while a seeder starts and succeeds, and later exits with STATUS.
try() {
  name=$1
  traffic "$name.end" | "$launcher" replay --name "$name" -cp classes Till >/dev/null 2>instance.log &
  instance=$!
  (sleep 6 && seq 20000) | "$launcher" replay --seed --name "$name" -cp classes Till >/dev/null 2>seeder.log
  seeded=$?
  gate 3s
  passed=$?
  echo "exit $2" >end && mv end "$name.end"
  wait $instance
  [ "$seeded $passed $?" = "0 0 $2" ] || broken "$(cat await.out seeder.log instance.log)"
  gate 3s
  echo "await exits with $?" >got
}
echo 'await exits with 0' >expected
try good 0
cmp -s expected got || broken "the control failed: $(cat await.out)"
compare "control, the instance exits with 0: $(cat await.out)"
try bad 3
compare "the instance exits with 3: $(cat await.out)"
finish
