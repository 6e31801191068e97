#!/bin/sh
# Under version 1 of control groups, a chosen seeder makes an AOT cache though a group above its container has no room for that.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/hello.sh"
unshare -rm true || broken "no namespaces"
"$launcher" java --auto-seed --aot aot -- $jvm -jar app.jar >log 2>&1 || broken "$(cat log)"
mkdir -p groups/memory
echo '4:memory:/' >cgroup
echo 9223372036854771712 >groups/memory/memory.limit_in_bytes
echo $((400 << 20)) >groups/memory/memory.usage_in_bytes
echo "hierarchical_memory_limit $((700 << 20))" >groups/memory/memory.stat
echo '300 are known to be free' >expected
# The command that such a seeder runs.
unshare -rm sh -c 'mount --bind groups /sys/fs/cgroup && mount --bind cgroup /proc/$$/cgroup && exec "$@"' sh \
  "$installed/fleetwarm" prepare --aot-from aot/fleetwarm.drafts/*.classes >log 2>&1
grep -o '300 are known to be free' log >got || cp log got
compare 'the outer limit is 700 MB, and 400 are in use'
finish
