#!/bin/sh
# If a service's data takes most of the heap, requests within serve's limits end the whole server.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/small/small.sh"
guest classes "$here/Store.java"
http=$((port + 200))
post() { curl -s --noproxy '*' -m 60 -d "$1" "127.0.0.1:$http/handle" || printf 'no answer'; }

# try KILOBYTES UPLOADS
try() {
  : >serve.log
  FLEETWARM_JAVA_OPTS=-Xmx128m "$launcher" serve --listen "127.0.0.1:$http" -cp classes Store 2>serve.log &
  server=$!
  until grep -q serving serve.log || ! kill -0 $server 2>/dev/null; do sleep 0.1; done
  grep -q serving serve.log || broken "$(cat serve.log)"
  added=$(post "add $1")
  python3 "$here/upload.py" "$http" "$2" >got
  echo "clear: $(post clear)" >>got
  kill $server 2>/dev/null
  wait $server
  echo "exit $?" >>got
}
printf 'all answered\nclear: ok\nexit 143\n' >expected
try 1000 30
cmp -s expected got || broken "the control failed: $(cat got serve.log)"
compare "control: 1 MB of data ($added), and 30 large requests"
try 999999 0
cmp -s expected got || broken "the control failed: $(cat got serve.log)"
compare "control: a full heap ($added), and no large request"
try 100000 30
compare "100 MB of data in a heap of 128 ($added), and 30 large requests: $(tail -1 serve.log)"
try 999999 1
compare "a full heap ($added), and one large request: $(tail -1 serve.log)"
finish
