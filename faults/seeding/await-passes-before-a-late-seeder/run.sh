#!/bin/sh
# Under a name that is used again, await passes for the old fingerprint if the new seeder takes over 10 s to start.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/../../lib/clients/Stepped.java"
seed -cp classes Stepped build

# try NAME: the seeder, with a new flag and no traffic, starts only after await has had 15 s.
try() {
  "$launcher" await --name "$1" --timeout 15s >await.out 2>&1 &
  gate=$!
  sleep 15
  "$launcher" java --seed --name "$1" -- $jvm -XX:MaxInlineLevel=14 -cp classes Stepped serve </dev/null >server.out 2>&1 &
  server=$!
  wait $gate
  echo "await exits with $?" >got
  kill -KILL $server
  wait $server
}
echo 'await exits with 1' >expected
try other
cmp -s expected got || broken "the control failed: $(cat await.out)"
compare "control: a new name"
try case
compare "the old name"
cat await.out >>report
finish
