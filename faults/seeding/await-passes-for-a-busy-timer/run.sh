#!/bin/sh
# A seeder that never gets a request matures on a timer that keeps half a core busy, and await exits with 0.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Timed.java"
# try NAME: the name says what the timer does.
try() {
  "$launcher" java --seed --name "$1" -- $jvm -cp classes Timed "$1" </dev/null >seeder.out 2>&1 &
  seeder=$!
  "$launcher" await --name "$1" --percent 50 --timeout 2m >await.out 2>&1
  echo "await exits with $?" >got
  kill $seeder
  wait $seeder
}
seq 500000 >orders
echo 'await exits with 0' >expected
try orders
cmp -s expected got || broken "the control failed: $(cat await.out seeder.out)"
compare "control: the timer takes orders from a file, which is the service's work"
echo 'await exits with 1' >expected
try expiries
compare "the timer sweeps a list of expiries, and no order comes"
finish
