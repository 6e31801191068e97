#!/bin/sh
# A second 'run --seed' exits with 0, though only one node of three has acknowledged the code that it received.
. "$(dirname "$0")/../../lib/common.sh"
compile classes --release 17 "$here/Guest.java"
kill "$node"
wait "$node" 2>/dev/null
node=''
FLEETWARM_CACHE=127.0.0.1:$port,127.0.0.1:$((port + 1)),127.0.0.1:$((port + 2))
n0='' n1='' n2=''
trap 'end_children TERM $n0 $n1 $n2; wait; rm -rf "$work"' EXIT
start() {
  "$launcher" node --listen "127.0.0.1:$((port + $1))" --peers "$FLEETWARM_CACHE" --data "node$1" >"node$1.log" 2>&1 &
  eval "n$1=$!"
}
all_ready() {
  for try in $(seq 60); do
    [ "$("$launcher" status 2>&1 | grep -c ' ready$')" != 3 ] || return 0
    sleep 0.5
  done
  broken "the nodes are not ready"
}
# guest OPTION...: leaves its status and figures in $result.
guest() {
  FLEETWARM_JAVA_OPTS=-Xmx256m "$launcher" run "$@" --stats stats.json -cp classes Guest >out 2>err
  result="exit $?,$(grep '"entries_received\|"installed_from_cache\|"published_saved' stats.json | tr -d '\n"' | tr -s ' ')"
}
start 0
start 1
start 2
all_ready
kill -9 "$n1" "$n2"
wait "$n1" "$n2" 2>/dev/null
n1='' n2=''
sleep 3

guest --seed
echo "control, the first seeder with two of three nodes down: $result"
case $result in 'exit 1,'*) ;; *) broken "the control failed: $(cat err)" ;; esac
start 1
await_unconfirmed_pair
for try in 1 2 3; do
  guest --seed
  case $result in 'exit 0,'*) break ;; esac
done
second=$result
echo "expected of the same command, run again: exit 1"
echo "got, at try $try: $second"
case $second in
'exit 0,'*) exit 1 ;;
*'entries_received: 0,'*) broken "the seeder received no code" ;;
esac
