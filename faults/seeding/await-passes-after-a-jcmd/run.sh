#!/bin/sh
# A seeder that never gets a request matures after one jcmd, if its housekeeping starts threads and logs.
. "$(dirname "$0")/../../lib/common.sh"
started=''
trap 'kill $started $node 2>/dev/null; wait; [ -n "${KEEP-}" ] || rm -rf "$work"' EXIT
for name in untouched asked; do
  echo "class Of_$name {}" >Mark.java
  compile $name "$here/Worker.java" Mark.java
  "$launcher" java --seed --name $name -- $jvm -cp $name Worker </dev/null >$name.out 2>$name.log &
  started="$started $!"
done
until [ -s asked.out ] || ! kill -0 $!; do sleep 0.1; done
"$bin/jcmd" $! VM.version >jcmd.out 2>&1 || broken "$(cat jcmd.out asked.log)"

# ask NAME PERCENT TIMEOUT
ask() {
  "$launcher" await --name "$1" --percent "$2" --timeout "$3" >await.out 2>&1
  echo "exit $?" >got
}
echo "exit 1" >expected
ask asked 95 180s
compare "with no traffic, after a jcmd: $(cat await.out)"
ask untouched 1 0s
grep -q 'entries are saved' await.out || broken "the control failed: $(cat await.out untouched.log)"
compare "control, without the jcmd: $(cat await.out)"
finish
