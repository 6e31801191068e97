#!/bin/sh
# A Jetty seeder that serves 500 requests a second over a kept connection stays at 0%, so await never passes.
. "$(dirname "$0")/../../lib/common.sh"
for jar in jetty-server jetty-http jetty-io jetty-util; do
  wanted="${wanted-} org.eclipse.jetty:$jar:12.0.22"
done
for artifact in $wanted org.slf4j:slf4j-api:2.0.17; do
  mvn -q -B dependency:copy -Dartifact="$artifact" -DoutputDirectory=lib >mvn.log 2>&1 || broken "$(tail mvn.log)"
done
started=''
trap 'kill $started $node 2>/dev/null; wait; [ -n "${KEEP-}" ] || rm -rf "$work"' EXIT

# serve WAY PORT: a seeder with a build of its own, and its traffic.
serve() {
  echo "class Of_$1 {}" >Mark.java
  compile "$1" -cp 'lib/*' "$here/Shop.java" Mark.java
  "$launcher" java --seed --name "$1" -- $jvm -cp "$1:lib/*" Shop "$2" </dev/null >"$1.log" 2>&1 &
  started="$started $!"
  until grep -qw ready "$1.log"; do
    kill -0 $! 2>/dev/null || broken "$(cat "$1.log")"
    sleep 0.1
  done
  python3 "$here/load.py" "$2" "$1" 2>"$1.load" &
  started="$! $started"
}
serve keep $((port + 200))
serve close $((port + 201))

# Half of the usual share, to be quick. The first seeder stays at 0% for as long as it runs.
"$launcher" await --name close --percent 50 --timeout 240s >close.await 2>&1 ||
  broken "the control, with a connection for each request, failed: $(cat close.await close.load)"
echo "exit 0" >expected
"$launcher" await --name keep --percent 50 --timeout 30s >keep.await 2>&1
echo "exit $?" >got
[ ! -s keep.load ] || broken "the traffic stopped: $(cat keep.load)"
compare "await, with a kept connection: $(tail -1 keep.await)"
finish
