#!/bin/sh
# A seeder with light traffic makes progress, whichever way its requests come in.
. "$(dirname "$0")/../../lib/common.sh"
started=''
trap 'kill $started $node 2>/dev/null; wait; [ -n "${KEEP-}" ] || rm -rf "$work"' EXIT
next=$((port + 199))
for way in virtual nio2 udp; do
  next=$((next + 1))
  echo "class Of_$way {}" >Mark.java
  compile $way "$here/Server.java" Mark.java
  "$launcher" java --seed --name $way -- $jvm -cp $way Server $way $next </dev/null >$way.log 2>&1 &
  started="$started $!"
  python3 "$here/load.py" $way $next &
  started="$started $!"
done
echo "exit 0" >expected
for way in virtual nio2 udp; do
  "$launcher" await --name $way --percent 50 --timeout 240s >await.out 2>&1
  echo "exit $?" >got
  compare "$(cat await.out $way.log)"
done
finish
