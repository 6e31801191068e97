#!/bin/sh
# A pack that takes over 60 s to download starts over for ever, while the build keeps changing.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/clients/embed.sh"
compile classes -cp "$api" "$here/../../lib/clients/Keyed.java" "$here/Engine.java"
engine() { "$bin/java" $jvm -cp "$api:classes" Engine "$@"; }
engine fill >fill.out 2>&1 || broken "$(cat fill.out)"
got=$(engine boot 2>err)
[ "$got" = 'booted, read once' ] || broken "the control, on a fast link, failed: $got $(cat err)"
python3 "$here/../../lib/clients/thin.py" $((port + 200)) "$port" 125000 &
link=$!
"$bin/java" $jvm -cp "$api:classes" Engine churn >churn.out 2>&1 &
churn=$!
got=$(FLEETWARM_CACHE=127.0.0.1:$((port + 200)) engine boot 2>err)
kill "$link"
kill "$churn" || broken "$(cat churn.out)"
echo "expected, of 12 MB at 125 kB/s: booted, read once"
echo "got: $got"
[ "$got" = 'booted, read once' ]
