#!/bin/sh
# status and retire fail if the first of a name's two addresses is dead, though instances reach the node.
. "$(dirname "$0")/../../lib/clients/private.sh"
. "$(dirname "$0")/../../lib/common.sh"
named='--name case'
compile classes "$here/../../lib/clients/Hot.java"
seed -cp classes Hot 1
printf '127.0.0.1 localhost\n127.0.0.1 good.test\n127.0.0.2 good.test bad.test\n127.0.0.1 bad.test\n' >hosts
mount --bind hosts /etc/hosts || broken "cannot mount"

"$launcher" status --cache "good.test:$port" >out 2>&1 || broken "the control failed: $(cat out)"
echo "control, the live address first: status exits with 0"
"$launcher" java --cache "bad.test:$port" --stats stats.json -- $jvm -cp classes Hot 3 >out 2>&1
grep -q '"cache_reachable": 1' stats.json || broken "the control failed: $(cat out)"
echo "control, the dead address first: an instance reaches the node"
"$launcher" status --cache "bad.test:$port" >out 2>&1
status=$?
"$launcher" retire --cache "bad.test:$port" case >>out 2>&1
retire=$?
echo "expected, the dead address first: status and retire exit with 0"
echo "got: $status and $retire"
sed 's/^/  /' out
[ "$status $retire" = "0 0" ]
