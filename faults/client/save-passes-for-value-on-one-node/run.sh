#!/bin/sh
# While only one node of three acknowledges, KeyedCache.save() passes for a value that it got in a pack.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/clients/embed.sh"
compile classes -cp "$api" "$here/../../lib/clients/Keyed.java" "$here/Engine.java"
kill "$node"
wait "$node" 2>/dev/null
node=''
FLEETWARM_CACHE=127.0.0.1:$port,127.0.0.1:$((port + 1)),127.0.0.1:$((port + 2))
n0='' n1='' n2=''
trap 'end_children TERM $n0 $n1 $n2; wait; rm -rf "$work"' EXIT
start() {
  "$launcher" node --listen "127.0.0.1:$((port + $1))" --peers "$FLEETWARM_CACHE" --data "node$1" >"node$1.log" 2>&1 &
  eval "n$1=$!"
}
all_ready() {
  for try in $(seq 120); do
    [ "$("$launcher" status 2>&1 | grep -c ' ready$')" != 3 ] || return 0
    sleep 0.5
  done
  broken "the nodes are not ready"
}
engine() { "$bin/java" $jvm -cp "$api:classes" Engine "$@" 2>err; }
start 0
start 1
start 2
all_ready
kill -9 "$n1" "$n2"
wait "$n1" "$n2" 2>/dev/null
n1='' n2=''
start 1
await_unconfirmed_pair
for try in 1 2 3 4 5; do
  got=$(engine 3000)
  [ "$got" = 'compiled, not saved' ] || break
done
echo "expected, with one node of three: fetched, not saved"
echo "got, at try $try: $got"
[ "$got" != 'fetched, saved' ] || exit 1
[ "$got" = 'fetched, not saved' ] || broken "$(cat err)"
start 2
all_ready
got=$(engine 60000)
echo "expected, with all of them: fetched, saved"
echo "got: $got"
[ "$got" = 'fetched, saved' ]
