#!/bin/sh
# With the cache down, a seeder takes 40 s to exit after SIGTERM.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/../../lib/clients/Hot.java"

# stop OPTION...: starts the service, sends SIGTERM after 3 s, and sets $took to the exit's time in ms.
stop() {
  "$launcher" java "$@" -- $jvm -cp classes Hot 100 </dev/null >out 2>err &
  service=$!
  sleep 3
  grep -q up out || broken "the service did not start: $(cat err)"
  began=$(date +%s%N)
  kill "$service"
  wait "$service"
  status=$? took=$((($(date +%s%N) - began) / 1000000))
}

stop --seed --name case
echo "control, a seeder with the cache up:      exit $status after $took ms"
[ "$took" -lt 5500 ] || broken "the control is slow"
kill "$node"
wait "$node" 2>/dev/null
node=''
stop --name case
echo "control, an instance with the cache down: exit $status after $took ms"
[ "$took" -lt 5500 ] || broken "the control is slow"
stop --seed --name case
echo "expected: a seeder with the cache down exits within 5 s (at once, as no node has ever answered)"
echo "got:      exit $status after $took ms"
sed 's/^/  /' err
[ "$took" -lt 6000 ]
