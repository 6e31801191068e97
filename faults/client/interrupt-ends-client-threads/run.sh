#!/bin/sh
# One interrupt from the service ends the follower for good, in silence, and cache_reachable stays 1.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/../../lib/clients/Hot.java" "$here/Sweep.java"
"$launcher" java --stats calm.json -- $jvm -cp classes Sweep calm 90 >calm.out 2>&1 &
calm=$!
"$launcher" java --stats swept.json -- $jvm -cp classes Sweep sweep 90 >swept.out 2>&1 &
swept=$!
until grep -q swept swept.out; do
  kill -0 "$swept" || broken "$(cat swept.out)"
  sleep 0.2
done
"$launcher" java --seed -- $jvm -cp classes Sweep calm 2 >seeder.out 2>&1
sleep 3
kill "$node"
wait "$node" 2>/dev/null
node=''
sleep 6
kill "$calm" "$swept"
wait
stat() { sed -n "s/.*\"$2\": \([0-9]*\).*/\1/p" "$1.json"; }
is_right() { [ "$(stat "$1" entries_received)" -gt 0 ] && [ "$(stat "$1" cache_reachable)" = 0 ]; }
echo "control: entries_received $(stat calm entries_received); cache_reachable $(stat calm cache_reachable) after the node has stopped"
is_right calm || broken "the control failed"
echo "expected, after the interrupt: the same"
echo "got: entries_received $(stat swept entries_received); cache_reachable $(stat swept cache_reachable) after the node has stopped"
is_right swept
