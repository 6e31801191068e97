#!/bin/sh
# On the small runtime, await passes for a service that died in its boot, or that has had no request.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/small/small.sh"
guest classes "$here/Fees.java"

# try NAME SETTING...: the service gets no request.
try() {
  name=$1
  shift
  "$launcher" serve --seed --requests 1 --name "$name" "$@" -cp classes --listen "127.0.0.1:$((port + 200))" Fees >serve.log 2>&1 &
  server=$!
  "$launcher" await --name "$name" --timeout 8s >await.out 2>&1
  echo "await exits with $?" >got
  kill $server 2>/dev/null
  wait $server
}
echo 'await exits with 1' >expected
try light -Drows=1 -Dregion=eu
cmp -s expected got || broken "the control failed: $(cat await.out serve.log)"
compare "control: an idle service whose boot does little"
try failed -Drows=4096
grep -q 'failed to start' serve.log || broken "$(cat serve.log)"
compare "its boot builds a table, and then fails: $(cat await.out)"
try idle -Drows=4096 -Dregion=eu
compare "its boot builds a table, and no request comes: $(cat await.out)"
finish
