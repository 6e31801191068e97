#!/bin/sh
# If the seeder only starts the real server through a shell that stays, await passes though none of the server's code is shared.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/seeding.sh"
compile classes "$here/Start.java"

# rollout NAME COMMAND
rollout() {
  rm -f stop served
  start_seeder "$1" --run 1 --while "$(until_file served)" -- $jvm -cp classes Start "$2"
  gate "$1" 1 'another JVM' --name "$1" --run 1 --timeout 50s
  : >stop
  wait "$seeder"
}

server="'$bin/java' $jvm -cp classes Server"
rollout control "exec $server"
[ "$wrong" = 0 ] || broken "the control failed: $(cat report)"
rollout piped "$server | tee server.log"
finish
