#!/bin/sh
# After the service's heap was full for a moment, the agent ends in silence, and its metrics freeze at cache_reachable 1.
# shellcheck disable=SC2034
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/../../lib/clients/Hot.java" "$here/Spike.java"
calm_port=$((port + 190)) spike_port=$((port + 191))
"$launcher" java --metrics "127.0.0.1:$calm_port" -- $jvm -Xmx64m -cp classes Spike 0 90 wait >calm.out 2>calm.err &
calm=$!
"$launcher" java --metrics "127.0.0.1:$spike_port" -- $jvm -Xmx64m -cp classes Spike 2000 90 wait >spike.out 2>spike.err &
spike=$!
trap ': >seeded; : >stop; [ -z "$node" ] || kill "$node"; wait; rm -rf "$work"' EXIT
until grep -q recovered spike.out; do
  kill -0 "$spike" || broken "$(cat spike.err)"
  sleep 0.2
done
metric() {
  python3 -c 'import sys, urllib.request as u; print(u.build_opener(u.ProxyHandler({})).open(sys.argv[1], timeout=5).read().decode())' \
    "http://127.0.0.1:$1/metrics" | sed -n "s/^fleetwarm_instance_$2 //p"
}

seed -Xmx64m -cp classes Spike 0 3
: >seeded
sleep 8
calm_warm=$(metric $calm_port warm) spike_warm=$(metric $spike_port warm)
kill "$node"
wait "$node" 2>/dev/null
node=''
sleep 8
calm_up=$(metric $calm_port cache_reachable) spike_up=$(metric $spike_port cache_reachable)
echo "control, no full heap: warm $calm_warm after the seeding; cache_reachable $calm_up after the node has stopped"
[ "$calm_warm $calm_up" = "1 0" ] || broken "the control failed"
echo "expected, after 2 s of a full heap: the same"
echo "got: warm $spike_warm after the seeding; cache_reachable $spike_up after the node has stopped. Its standard error:"
sed 's/^/  /' spike.err
[ "$spike_warm $spike_up" = "1 0" ]
