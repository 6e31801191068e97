#!/bin/sh
# A seeder on virtual threads makes no progress while its few requests a second come unevenly.
. "$(dirname "$0")/../../lib/common.sh"
started=''
trap 'kill $started $node 2>/dev/null; wait; [ -n "${KEEP-}" ] || rm -rf "$work"' EXIT
next=$((port + 199))
for kind in platform virtual; do
  next=$((next + 1))
  echo "class Of_$kind {}" >Mark.java
  compile $kind "$here/Server.java" Mark.java
  "$launcher" java --seed --name $kind -- $jvm -cp $kind Server $kind $next </dev/null >$kind.log 2>&1 &
  started="$started $!"
  python3 "$here/load.py" $next &
  started="$started $!"
done
ask() {
  "$launcher" await --name "$1" --percent 5 --timeout "$2" >await.out 2>&1
  echo "exit $?" >got
}
echo "exit 0" >expected
ask platform 240s
cmp -s expected got || broken "the control failed: $(cat await.out platform.log)"
compare "control, a platform thread: $(cat await.out)"
ask virtual 180s
compare "a virtual thread: $(cat await.out virtual.log)"
finish
