#!/bin/sh
# A seeder that never gets a request matures if its timer logs, and any other program on the host takes connections.
. "$(dirname "$0")/../../lib/common.sh"
started=''
trap 'kill $started $node 2>/dev/null; wait; [ -n "${KEEP-}" ] || rm -rf "$work"' EXIT
next=$((port + 199))
for name in idle neighbour; do
  next=$((next + 1))
  echo "class Of_$name {}" >Mark.java
  compile $name "$here/Api.java" Mark.java
  "$launcher" java --seed --name $name -- $jvm -cp $name Api $next </dev/null >$name.out 2>$name.log &
  started="$started $!"
done
python3 "$here/load.py" $next &
started="$started $!"

# Both sweep alike, so by now the idle one would have made progress too.
"$launcher" await --name neighbour --percent 25 --timeout 240s >await.out 2>&1 ||
  broken "the control, which gets requests, failed: $(cat await.out neighbour.log)"
"$launcher" await --name idle --percent 1 --timeout 0s >await.out 2>&1
echo "exit $?" >got
grep -q 'entries are saved' await.out || broken "$(cat await.out idle.log)"
echo "exit 1" >expected
compare "with no traffic: $(cat await.out)"
finish
