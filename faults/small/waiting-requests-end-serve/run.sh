#!/bin/sh
# Small requests that wait behind four unread answers fill the heap without a bound, and serve dies with all of them unanswered.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/small/small.sh"
guest classes "$here/../paused-serve-refuses-requests/Export.java"

# try DOWNLOADS
try() {
  : >serve.log
  FLEETWARM_JAVA_OPTS=-Xmx112m "$launcher" serve --listen "127.0.0.1:$((port + 200))" -cp classes Export >/dev/null 2>serve.log &
  server=$!
  until grep -q serving serve.log || ! kill -0 $server 2>/dev/null; do sleep 0.1; done
  timeout 60 python3 "$here/clients.py" $((port + 200)) "$1" 9500 >got 2>got.err
  kill $server 2>/dev/null
  wait $server
  echo "exit $?" >>got
}
printf 'all were answered\na later request: 200\nexit 143\n' >expected
try 3
cmp -s expected got || broken "the control failed: $(cat got got.err serve.log)"
compare "control, three unread answers: $(cat got.err)"
try 4
compare "four: $(cat got.err) $(grep -v serving serve.log | tail -n 2)"
finish
