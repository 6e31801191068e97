#!/bin/sh
# While healthy clients keep fetching large answers, serve answers the same few again and again, and the others never.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/small/small.sh"
guest classes "$here/Export.java"
: >serve.log
"$launcher" serve --listen "127.0.0.1:$((port + 200))" -cp classes Export >/dev/null 2>serve.log &
server=$!
until grep -q serving serve.log || ! kill -0 $server 2>/dev/null; do sleep 0.1; done
echo 'every request had its turn' >expected
python3 "$here/clients.py" $((port + 200)) 3 >control 2>control.err
python3 "$here/clients.py" $((port + 200)) 24 >many 2>many.err
kill $server
wait $server
mv control got
cmp -s expected got || broken "the control failed: $(cat got control.err serve.log)"
compare "control, 3 clients: $(cat control.err)"
mv many got
compare "24 clients: $(cat many.err)"
finish
