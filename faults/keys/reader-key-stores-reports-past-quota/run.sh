#!/bin/sh
# A reader's key makes a node store data for good, past --disk-quota, which status does not show and retire cannot drop.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/clients/embed.sh"
compile classes -cp "$api" "$here/Reporter.java"
"$launcher" keygen --reader reader.key >/dev/null 2>&1 || broken "no reader's key"

stop() {
  kill "$node"
  wait "$node" 2>/dev/null
  node=''
}
start() {
  : >node.log
  "$launcher" node --listen "$FLEETWARM_CACHE" --peers "$FLEETWARM_CACHE" --data own --disk-quota 10M >node.log 2>&1 &
  node=$!
  until "$launcher" status >/dev/null 2>&1; do kill -0 "$node" || broken "$(cat node.log)"; done
}
# measure OUTCOMES: sets $mb to the store's size, after a retire of everything and a restart.
measure() {
  rm -rf own
  start
  "$bin/java" $jvm -cp "$api:classes" Reporter reader.key 400 "$1" || broken "the reader failed"
  sleep 12
  "$launcher" retire --unused-for 1s >retire.out 2>&1
  sleep 3
  stop
  start
  "$launcher" status >status.out 2>&1
  stop
  mb=$(du -sm --apparent-size own/store | cut -f1)
}
stop
measure 0
echo "control, a reader follows 400 empty builds and reports nothing: the store has $mb MB"
[ "$mb" -lt 10 ] || broken "the control failed"
measure 16384
echo "expected, with reports: nothing is stored, and in any case no more than the quota of 10 MB"
echo "got: the store has $mb MB, after 'retire --unused-for 1s' and a restart"
sed 's/^/  /' retire.out status.out
[ "$mb" -le 10 ]
