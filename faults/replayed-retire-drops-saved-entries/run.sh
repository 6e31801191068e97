#!/bin/sh
# A recorded retire, sent again without any key to a new cluster with the same key, drops a saved and pinned build.
. "$(dirname "$0")/../common.sh"
compile classes "$here/../lib-clients/Hot.java"
entries() {
  "$launcher" java --stats stats.json -- $jvm -cp classes Hot 2 >/dev/null 2>&1
  sed -n 's/.*"entries_received": \([0-9]*\).*/\1/p' stats.json
}
seed -cp classes Hot 1
python3 "$here/tap.py" record $((port + 190)) "$port" &
tap=$!
sleep 1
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
