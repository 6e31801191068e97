#!/bin/sh
# A recorded unpin, sent again without any key to a new cluster with the same key, undoes a pin, and retire drops the build.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/clients/replays.sh"
named='--name case'
must() { "$launcher" "$@" >out 2>&1 || broken "$(cat out)"; }
seed -cp classes Hot 1
must pin case
record unpin

deploy_anew
seed -cp classes Hot 1
must pin case
must retire --keep-last 0
before=$(entries)
echo "control, pinned in a new cluster, then retire --keep-last 0: $before entries"
[ "$before" -gt 0 ] || broken "the control failed"
replay
must retire --keep-last 0
after=$(entries)
echo "expected, the same after the replay: $before entries"
echo "got: $after"
[ "$after" -gt 0 ]
