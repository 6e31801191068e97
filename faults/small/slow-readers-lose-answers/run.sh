#!/bin/sh
# Once 32 MiB of answers are unsent, serve cuts off answers that it has begun with a 200.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/small/small.sh"
guest classes "$here/../waiting-request-starves/Export.java"
: >serve.log
# The heap is too small for all forty answers at once.
FLEETWARM_JAVA_OPTS=-Xmx256m "$launcher" serve --listen "127.0.0.1:$((port + 200))" -cp classes Export >/dev/null 2>serve.log &
server=$!
until grep -q serving serve.log || ! kill -0 $server 2>/dev/null; do sleep 0.1; done
printf 'live 200\nlive 200\n200 whole\n' >expected
python3 "$here/clients.py" $((port + 200)) 2 >control 2>&1
python3 "$here/clients.py" $((port + 200)) 40 >many 2>&1
kill $server
wait $server
mv control got
cmp -s expected got || broken "the control failed: $(cat got serve.log)"
compare "control: two clients"
mv many got
compare "forty clients"
finish
