#!/bin/sh
# A seeder that takes its requests from a Unix socket with recv stays at 0%, so await fails.
. "$(dirname "$0")/../../lib/common.sh"
started=''
trap 'kill $started $node 2>/dev/null; wait; [ -n "${KEEP-}" ] || rm -rf "$work"' EXIT
for way in recv read; do
  echo "class Of_$way {}" >Mark.java
  compile $way "$here/Server.java" Mark.java
  "$launcher" java --seed --name $way -- $jvm --enable-native-access=ALL-UNNAMED -cp $way Server $way </dev/null >$way.log 2>&1 &
  started="$started $!"
  python3 "$here/load.py" $way.socket >$way.answers &
  started="$started $!"
done
"$launcher" await --name read --percent 25 --timeout 240s >await.out 2>&1 || broken "the control failed: $(cat await.out read.log)"
"$launcher" await --name recv --percent 1 --timeout 5s >await.out 2>&1
echo "exit $?" >got
[ -s recv.answers ] || broken "no request was answered: $(cat recv.log)"
echo "exit 0" >expected
compare "after $(wc -l <recv.answers) answers: $(cat await.out)"
finish
