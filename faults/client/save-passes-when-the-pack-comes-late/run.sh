#!/bin/sh
# While only one node of three acknowledges, KeyedCache.save() passes if a pack with the value comes while it waits.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/clients/embed.sh"
compile classes -cp "$api" "$here/../../lib/clients/Keyed.java" "$here/Engine.java"
. "$here/../../lib/clients/three-nodes.sh"
trap 'end_children KILL $n0 $n1 $n2; wait; rm -rf "$work"' EXIT
engine() { "$bin/java" $jvm -cp "$api:classes" Engine "$@" 2>err; }
lose_two 120

start 1
await_unconfirmed_pair
# The first try leaves the value on the one node. The control gets it in a pack before it saves.
for try in 1 2 3 4 5; do
  got=$(engine patient 3000)
  [ "$got" = 'compiled, not saved' ] || break
done
echo "control, with one node of three and a prompt pack: $got"
[ "$got" = 'fetched, not saved' ] || broken "$(cat err)"

# The same, but the nodes are a moment late.
kill -STOP "$n0" "$n1"
: >err
engine hasty 6000 >got &
client=$!
until grep -q saving err || ! kill -0 "$client" 2>/dev/null; do sleep 0.05; done
sleep 0.2
kill -CONT "$n0" "$n1"
wait "$client" || broken "$(cat err)"
echo "expected, with one node of three and a late pack: compiled, not saved"
echo "got: $(cat got)"
[ "$(cat got)" != 'compiled, not saved' ] || exit 0
[ "$(cat got)" = 'compiled, saved' ] || broken "$(cat err)"
exit 1
