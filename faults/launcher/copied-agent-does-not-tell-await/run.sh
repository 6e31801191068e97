#!/bin/sh
# From an init container's copy of the agent, a seeder that runs as plain java does not tell await. With tabs in its key, it counts for no service.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/hello.sh"
sh "$installed/deploy/copy-agent.sh" copy || broken "the agent was not copied"
"$launcher" keygen --service shop shop.key >log 2>&1 || broken "$(cat log)"
tr ' ' '\t' <shop.key >tabs.key
FLEETWARM_KEY_FILE=$work/tabs.key
copy/fleetwarm java --seed --batch --name v1 --run 1 -- $jvm -XX:ReservedCodeCacheSize=8m -jar app.jar >log 2>&1 || broken "$(cat log)"
echo 'code cache' >expected
"$launcher" await --name v1 --run 1 --timeout 60s 2>&1 | grep -om1 'code cache' >got
compare "await gives the cause"
echo 1 >expected
curl -s --noproxy '*' "http://$FLEETWARM_CACHE/metrics" | grep -c '^fleetwarm_node_plain_starts_total{.*service="shop"' >got
compare "the start counts for its service"
finish
