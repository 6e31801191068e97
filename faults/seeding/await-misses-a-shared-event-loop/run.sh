#!/bin/sh
# A seeder on Netty's native transport stays at 0% under short connections, if one group of loops accepts and answers.
. "$(dirname "$0")/../../lib/common.sh"
for jar in common buffer transport resolver transport-classes-epoll transport-native-unix-common; do
  wanted="${wanted-} io.netty:netty-$jar:4.1.118.Final"
done
for artifact in $wanted io.netty:netty-transport-native-epoll:4.1.118.Final:jar:linux-x86_64; do
  mvn -q -B dependency:copy -Dartifact="$artifact" -DoutputDirectory=lib >mvn.log 2>&1 || broken "$(tail mvn.log)"
done
started=''
trap 'kill $started $node 2>/dev/null; wait; [ -n "${KEEP-}" ] || rm -rf "$work"' EXIT
next=$((port + 199))
for group in apart shared; do
  next=$((next + 1))
  echo "class Of_$group {}" >Mark.java
  compile $group -cp 'lib/*' "$here/Api.java" Mark.java
  "$launcher" java --seed --name $group -- $jvm -cp "$group:lib/*" Api $next $group </dev/null >$group.log 2>&1 &
  started="$started $!"
  python3 "$here/load.py" $next &
  started="$started $!"
done
echo "exit 0" >expected
"$launcher" await --name apart --percent 25 --timeout 240s >await.out 2>&1 || broken "the control failed: $(cat await.out apart.log)"
cp expected got
compare "control, with a loop of its own that accepts: $(cat await.out)"
"$launcher" await --name shared --percent 10 --timeout 60s >await.out 2>&1
echo "exit $?" >got
compare "with one group: $(cat await.out)"
finish
