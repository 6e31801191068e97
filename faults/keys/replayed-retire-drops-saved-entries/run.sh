#!/bin/sh
# A recorded retire, sent again without any key to a new cluster with the same key, drops a saved and pinned build.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/clients/replays.sh"
named='--name case'
seed -cp classes Hot 1
record retire

seed -cp classes Hot 1
replay
control=$(entries)
echo "control, seeded again in the same cluster, then the replay: $control entries"
[ "$control" -gt 0 ] || broken "the control failed"

deploy_anew
seed -cp classes Hot 1
"$launcher" pin case >out 2>&1 || broken "$(cat out)"
before=$(entries)
[ "$before" -gt 0 ] || broken "the new cluster has no entries"
replay
after=$(entries)
echo "expected, seeded and pinned in a new cluster, then the replay: $before entries"
echo "got: $after"
[ "$after" -gt 0 ]
