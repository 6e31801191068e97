#!/bin/sh
# await passes for a seeder that died in its boot, or whose start script ran a build step first.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Server.java"
# A flag of its own makes each scenario a build of its own.
seeder() { exec "$launcher" java --seed --batch --name "$1" -- $jvm "-XX:MaxInlineLevel=$2" -cp classes Server "$3" </dev/null >"$1.out" 2>&1; }
ask() {
  "$launcher" await --name "$1" --timeout 6s >await.out 2>&1
  echo "await exits with $?" >got
}
idle() {
  seeder "$1" "$2" serve &
  server=$!
  until grep -qs listening "$1.out"; do
    kill -0 $server || broken "$(cat "$1.out")"
    sleep 0.1
  done
  ask "$1"
  kill $server
  wait $server
}
echo 'await exits with 1' >expected

idle idle 14
cmp -s expected got || broken "the control failed: $(cat await.out)"
compare "control: a seeder that has had no request"

(seeder failed 15 fail)
ask failed
compare "a seeder whose main threw before it served"
cat await.out >>report

(seeder relaunched 16 build)
idle relaunched 16
compare "a script starts a build step, and then a server that has had no request"
cat await.out >>report
finish
