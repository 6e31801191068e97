#!/bin/sh
# A seeder that never gets a request matures, and await exits with 0, if its timer runs on Netty's event loop.
. "$(dirname "$0")/../../lib/common.sh"
for jar in netty-common netty-buffer netty-transport; do
  mvn -q -B dependency:copy -Dartifact="io.netty:$jar:4.1.118.Final" -DoutputDirectory=lib >mvn.log 2>&1 ||
    broken "$(tail mvn.log)"
done
started=''
trap 'kill $started $node 2>/dev/null; wait; [ -n "${KEEP-}" ] || rm -rf "$work"' EXIT

for way in pool loop; do
  echo "class Of_$way {}" >Mark.java
  compile $way -cp 'lib/*' "$here/Api.java" Mark.java
  "$launcher" java --seed --name $way -- $jvm -cp "$way:lib/*" Api $way </dev/null >$way.log 2>&1 &
  started="$started $!"
done

# It reaches 95% too, in about two minutes.
echo "exit 1" >expected
"$launcher" await --name loop --percent 50 --timeout 120s >loop.await 2>&1
echo "exit $?" >got
"$launcher" await --name pool --timeout 0s >pool.await 2>&1
grep -q 'share is 0%' pool.await || broken "the control, with the timer on a pool, failed: $(cat pool.await pool.log)"
compare "await, with no traffic and a timer on the event loop: $(tail -1 loop.await)"
finish
