#!/bin/sh
# A seeder that starts a thread for each short connection stays at 0% under steady traffic, so await fails.
. "$(dirname "$0")/../../lib/common.sh"
started=''
trap 'kill $started $node 2>/dev/null; wait; [ -n "${KEEP-}" ] || rm -rf "$work"' EXIT
next=$((port + 199))
for way in pool thread; do
  next=$((next + 1))
  echo "class Of_$way {}" >Mark.java
  compile $way "$here/Server.java" Mark.java
  "$launcher" java --seed --name $way -- $jvm -cp $way Server $way $next </dev/null >$way.log 2>&1 &
  started="$started $!"
  python3 "$here/load.py" $next &
  started="$started $!"
done
echo "exit 0" >expected
"$launcher" await --name pool --percent "${PERCENT:-10}" --timeout 180s >await.out 2>&1 ||
  broken "the control failed: $(cat await.out pool.log)"
cp expected got
compare "control, a pool of threads: $(cat await.out)"
"$launcher" await --name thread --percent "${PERCENT:-10}" --timeout "${WAIT:-30}s" >await.out 2>&1
echo "exit $?" >got
compare "a new thread for each connection: $(cat await.out thread.log)"
finish
