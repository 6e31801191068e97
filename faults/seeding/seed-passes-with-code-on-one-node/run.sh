#!/bin/sh
# A second 'run --seed' exits with 0, though only one node of three has acknowledged the code that it received.
. "$(dirname "$0")/../../lib/common.sh"
compile classes --release 17 "$here/Guest.java"
. "$here/../../lib/clients/three-nodes.sh"
# guest OPTION...: leaves its status and figures in $result.
guest() {
  FLEETWARM_JAVA_OPTS=-Xmx256m "$launcher" run "$@" --stats stats.json -cp classes Guest >out 2>err
  result="exit $?,$(grep '"entries_received\|"installed_from_cache\|"published_saved' stats.json | tr -d '\n"' | tr -s ' ')"
}
lose_two 60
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
