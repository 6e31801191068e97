#!/bin/sh
# Publishers on thin links whose bodies exceed a node's room cut each other off before the end, so none is ever saved.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/clients/embed.sh"
compile classes -cp "$api" "$here/../../lib/clients/Keyed.java" "$here/Publishers.java"
python3 "$here/../../lib/clients/thin.py" $((port + 200)) "$port" 150000 &
link=$!
publish() { FLEETWARM_CACHE=127.0.0.1:$((port + 200)) "$bin/java" -Xmx2g -cp "$api:classes" Publishers "$@" 2>err; }
control=$(publish 20 40)
got=$(publish 120 70)
end_children TERM "$link"
echo "control, 20 publishes of 2 MB at 150 kB/s each: expected 20 saved, got $control"
[ "$control" = 20 ] || broken "the control failed: $(cat err)"
echo "120 such publishes, with room for 25 at once: expected at least 50 saved in 70 s, got $got"
[ "$got" -ge 50 ]
