#!/bin/sh
# A seeder that gets only a health check a second matures, if its timer starts a thread for each task.
. "$(dirname "$0")/../../lib/common.sh"
started=''
trap 'kill $started $node 2>/dev/null; wait; [ -n "${KEEP-}" ] || rm -rf "$work"' EXIT
next=$((port + 199))
for name in inline threads; do
  next=$((next + 1))
  echo "class Of_$name {}" >Mark.java
  compile $name "$here/Api.java" Mark.java
  "$launcher" java --seed --name $name -- $jvm -cp $name Api $next $name </dev/null >$name.out 2>$name.log &
  started="$started $!"
  python3 "$here/check.py" $next &
  started="$started $!"
done
echo "exit 1" >expected
"$launcher" await --name threads --percent 25 --timeout 60s >await.out 2>&1
echo "exit $?" >got
compare "a thread for each task: $(cat await.out)"
"$launcher" await --name inline --percent 1 --timeout 0s >await.out 2>&1 && broken "the control failed: $(cat await.out)"
cp expected got
compare "control, on the timer's thread: $(cat await.out)"
finish
