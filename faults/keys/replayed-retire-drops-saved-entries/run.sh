#!/bin/sh
# A recorded retire, sent again without any key to a new cluster with the same key, drops a saved and pinned build.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/../../lib/clients/Hot.java"
entries() {
  "$launcher" status --json | python3 -c 'import json, sys; print(sum(b["entries"] for b in json.load(sys.stdin)["builds"]))'
}
seed -cp classes Hot 1
python3 "$here/tap.py" record $((port + 190)) "$port" &
tap=$!
until [ -e listening ]; do
  kill -0 "$tap" || broken "the tap did not start"
  sleep 0.1
done
"$launcher" retire --cache "127.0.0.1:$((port + 190))" case >out 2>&1
retired=$?
kill "$tap"
wait "$tap" 2>/dev/null
[ "$retired" = 0 ] || broken "$(cat out)"

seed -cp classes Hot 1
python3 "$here/tap.py" replay "$port" || broken "the replay failed"
control=$(entries)
echo "control, seeded again in the same cluster, then the replay: $control entries"
[ "$control" -gt 0 ] || broken "the control failed"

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
"$launcher" pin case >out 2>&1 || broken "$(cat out)"
before=$(entries)
[ "$before" -gt 0 ] || broken "the new cluster has no entries"
python3 "$here/tap.py" replay "$port" || broken "the replay failed"
after=$(entries)
echo "expected, seeded and pinned in a new cluster, then the replay: $before entries"
echo "got: $after"
[ "$after" -gt 0 ]
