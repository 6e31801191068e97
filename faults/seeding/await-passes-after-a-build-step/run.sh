#!/bin/sh
# await passes for a build step that works and exits with 0, while the server after it has had no request.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/../../lib/clients/Stepped.java"
# ask TIMEOUT STATUS TITLE
ask() {
  "$launcher" await --name case --timeout "$1" >await.out 2>&1
  echo "await exits with $?" >got
  echo "await exits with $2" >expected
  compare "$3"
  cat await.out >>report
}
seed -cp classes Stepped build
ask 0s 0 "control: by itself the step is a batch program"
[ $wrong = 0 ] || broken "the control failed: $(cat await.out)"

"$launcher" java --seed --name case -- $jvm -cp classes Stepped serve </dev/null >server.out 2>&1 &
server=$!
until "$launcher" status 2>&1 | grep -q seeding; do
  kill -0 $server || broken "$(cat server.out)"
  sleep 0.5
done
ask 2s 1 "the server runs, and has had no request"
touch traffic
ask 10m 0 "the server has traffic"
kill $server
wait $server
finish
