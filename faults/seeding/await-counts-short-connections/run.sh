#!/bin/sh
# A seeder on Netty's native transport, with a connection for each request, stays at 0%.
. "$(dirname "$0")/../../lib/common.sh"
for jar in common buffer transport resolver transport-classes-epoll transport-native-unix-common; do
  wanted="${wanted-} io.netty:netty-$jar:4.1.118.Final"
done
for artifact in $wanted io.netty:netty-transport-native-epoll:4.1.118.Final:jar:linux-x86_64; do
  mvn -q -B dependency:copy -Dartifact="$artifact" -DoutputDirectory=lib >mvn.log 2>&1 || broken "$(tail mvn.log)"
done
started=''
trap 'kill $started $node 2>/dev/null; wait; [ -n "${KEEP-}" ] || rm -rf "$work"' EXIT

# serve NAME ARGUMENT...: a seeder with a build of its own.
serve() {
  name=$1
  shift
  echo "class Of_$name {}" >Mark.java
  compile "$name" -cp 'lib/*' "$here/Api.java" Mark.java
  "$launcher" java --seed --name "$name" -- $jvm -cp "$name:lib/*" Api "$@" </dev/null >"$name.log" 2>&1 &
  started="$started $!"
}

# ask NAME TIMEOUT STATUS
ask() {
  "$launcher" await --name "$1" --percent 25 --timeout "$2" >await.out 2>&1
  echo "exit $?" >got
  echo "exit $3" >expected
  compare "$(cat await.out)"
}
serve idle $((port + 200)) timer
serve busy $((port + 201))
python3 "$here/load.py" $((port + 201)) &
started="$started $!"
ask busy 240s 0
ask idle 0s 1
finish
