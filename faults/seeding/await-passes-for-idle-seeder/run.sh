#!/bin/sh
# await passes for a seeder whose traffic has yet to come, because of its housekeeping, health checks or neighbours.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/seeding.sh"
web=$((port + 200))
"$bin/keytool" -genkeypair -keyalg RSA -keysize 2048 -alias shop -dname CN=localhost -keystore keys.p12 \
  -storepass password >keytool.log 2>&1 || broken "$(cat keytool.log)"

# idle NAME MEANWHILE MAIN ARGUMENT...: the command MEANWHILE runs again and again beside it.
idle() {
  name=$1 meanwhile=$2
  shift 2
  compile "$name" "$here/$name"/*.java
  start_seeder "$name" --while "$(until_file never)" -- $jvm -cp "$name" "$@"
  until_said "$name" 'seeder of|is seeded'
  while sleep 0.2; do SEEDER=$seeder sh -c "$meanwhile"; done >/dev/null 2>&1 &
  started="$started $!"
  gate "$name" 1 'waits for' --name "$name" --timeout 10s
  { kill $started && wait $started; } 2>/dev/null
  started=''
}
check="curl -sk -m 5 --noproxy '*'"
idle timer : Timed expiries
idle jcmd "mkdir asked && '$bin/jcmd' \$SEEDER VM.version" Worker
idle neighbour "$check http://$FLEETWARM_CACHE/live" Api $web
idle threads "$check http://127.0.0.1:$((web + 1))/" Api $((web + 1)) threads
idle tls "$check https://127.0.0.1:$((web + 2))/health" Shop https $((web + 2))
finish
