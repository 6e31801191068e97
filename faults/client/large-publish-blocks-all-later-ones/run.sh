#!/bin/sh
# On a slow link, one large entry is never saved, and keeps all later publishes from being saved.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/clients/embed.sh"
compile classes -cp "$api" "$here/../../lib/clients/Keyed.java" "$here/Engine.java"
python3 "$here/../../lib/clients/thin.py" $((port + 200)) "$port" 100000 &
link=$!
got=$(FLEETWARM_CACHE=127.0.0.1:$((port + 200)) "$bin/java" $jvm -cp "$api:classes" Engine 2>err)
kill "$link"
echo "expected, at 100 kB/s: control true, small true, large true"
echo "got: $got"
case $got in 'control true'*) ;; *) broken "$(cat err)" ;; esac
[ "$got" = 'control true, small true, large true' ]
