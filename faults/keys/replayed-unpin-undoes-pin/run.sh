#!/bin/sh
# A recorded unpin, sent again without any key to a new cluster with the same key, undoes a pin, and retire drops the build.
. "$(dirname "$0")/../../lib/common.sh"
tap_py=$here/../replayed-retire-drops-saved-entries/tap.py
compile classes "$here/../../lib/clients/Hot.java"
entries() {
  "$launcher" status --json | python3 -c 'import json, sys; print(sum(b["entries"] for b in json.load(sys.stdin)["builds"]))'
}
must() { "$launcher" "$@" >out 2>&1 || broken "$(cat out)"; }
seed -cp classes Hot 1
must pin case
python3 "$tap_py" record $((port + 190)) "$port" &
tap=$!
until [ -e listening ]; do
  kill -0 "$tap" || broken "the tap did not start"
  sleep 0.1
done
"$launcher" unpin --cache "127.0.0.1:$((port + 190))" case >out 2>&1
unpinned=$?
kill "$tap"
wait "$tap" 2>/dev/null
[ "$unpinned" = 0 ] || broken "$(cat out)"

# A new deployment, as the runbook asks for another size.
kill "$node"
wait "$node" 2>/dev/null
"$launcher" cluster --nodes 1 --port "$port" --data new >new.log 2>&1 &
node=$!
until grep -qsw ready new.log; do
  kill -0 "$node" || broken "$(cat new.log)"
  sleep 0.1
done
seed -cp classes Hot 1
must pin case
must retire --keep-last 0
before=$(entries)
echo "control, pinned in a new cluster, then retire --keep-last 0: $before entries"
[ "$before" -gt 0 ] || broken "the control failed"
python3 "$tap_py" replay "$port" || broken "the replay failed"
must retire --keep-last 0
after=$(entries)
echo "expected, the same after the replay: $before entries"
echo "got: $after"
[ "$after" -gt 0 ]
