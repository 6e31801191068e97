#!/bin/sh
# A seeder stays at 0% under short connections, if a scheduled pool answers them.
. "$(dirname "$0")/../../lib/common.sh"
started=''
trap 'kill $started $node 2>/dev/null; wait; [ -n "${KEEP-}" ] || rm -rf "$work"' EXIT
next=$((port + 199))
for pool in fixed scheduled; do
  next=$((next + 1))
  echo "class Of_$pool {}" >Mark.java
  compile $pool "$here/Api.java" Mark.java
  "$launcher" java --seed --name $pool -- $jvm -cp $pool Api $next $pool </dev/null >$pool.log 2>&1 &
  started="$started $!"
  python3 "$here/load.py" $next &
  started="$started $!"
done
echo "exit 0" >expected
"$launcher" await --name fixed --percent 25 --timeout 240s >await.out 2>&1 || broken "the control failed: $(cat await.out fixed.log)"
cp expected got
compare "control, with a fixed pool: $(cat await.out)"
"$launcher" await --name scheduled --percent 10 --timeout 60s >await.out 2>&1
echo "exit $?" >got
compare "with a scheduled pool: $(cat await.out)"
finish
