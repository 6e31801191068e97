#!/bin/sh
# While only one node of three acknowledges, KeyedCache.save() passes for a value that it got in a pack.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/clients/embed.sh"
compile classes -cp "$api" "$here/../../lib/clients/Keyed.java" "$here/Engine.java"
. "$here/../../lib/clients/three-nodes.sh"
engine() { "$bin/java" $jvm -cp "$api:classes" Engine "$@" 2>err; }
lose_two 120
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
all_ready 120
got=$(engine 60000)
echo "expected, with all of them: fetched, saved"
echo "got: $got"
[ "$got" = 'fetched, saved' ]
