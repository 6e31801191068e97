#!/bin/sh
# With a dead cache and 60,000 waiting publishes, close takes twice the promised 200 ms.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/clients/embed.sh"
compile classes -cp "$api" "$here/Engine.java"
kill "$node"
wait "$node" 2>/dev/null
node=''
for try in 1 2 3; do
  for keys in 1000 60000; do
    "$bin/java" $jvm -cp "$api:classes" Engine $keys 2>err >>"ms$keys" || broken "$(cat err)"
  done
done
echo "control, 1,000 publishes: $(tr '\n' ' ' <ms1000)ms"
[ "$(sort -n ms1000 | head -1)" -lt 100 ] || broken "the control is slow"
echo "expected, 60,000 publishes: under 200 ms"
echo "got: $(tr '\n' ' ' <ms60000)ms"
[ "$(sort -n ms60000 | head -1)" -lt 200 ]
