#!/bin/sh
# A seeder on a Unix socket, with a thread for each short connection, stays at 0% under steady traffic, so await fails.
. "$(dirname "$0")/../../lib/common.sh"
started=''
trap 'kill $started $node 2>/dev/null; wait; [ -n "${KEEP-}" ] || rm -rf "$work"' EXIT
for way in tcp unix; do
  echo "class Of_$way {}" >Mark.java
  compile $way "$here/Server.java" Mark.java
  "$launcher" java --seed --name $way -- $jvm -cp $way Server $way $((port + 200)) </dev/null >$way.log 2>&1 &
  started="$started $!"
  python3 "$here/load.py" $way $((port + 200)) >$way.answers &
  started="$started $!"
done
echo "exit 0" >expected
"$launcher" await --name tcp --percent 10 --timeout 180s >await.out 2>&1 || broken "the control failed: $(cat await.out tcp.log)"
cp expected got
compare "control, on TCP: $(cat await.out)"
"$launcher" await --name unix --percent 10 --timeout 120s >await.out 2>&1
echo "exit $?" >got
[ -s unix.answers ] || broken "no request was answered: $(cat unix.log)"
compare "on a Unix socket, after $(wc -l <unix.answers) answers: $(cat await.out unix.log)"
finish
