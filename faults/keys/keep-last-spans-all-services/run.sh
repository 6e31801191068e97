#!/bin/sh
# The documented 'retire --keep-last 3 --unused-for' counts over all services, so it drops the only build of one that is scaled to zero.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/service.sh"
for name in Orders Billing Search Login; do
  if [ "$name" = Login ]; then
    sleep 2
    "$launcher" retire --keep-last 3 --unused-for 1s | grep -q '^no build' || broken "the control failed"
  fi
  service "$name"
  "$launcher" java --seed --name "$name-v1" -- $jvm -jar "$name.jar" </dev/null >out 2>&1 || broken "$(cat out)"
done
sleep 2
"$launcher" retire --keep-last 3 --unused-for 1s >out || broken "$(cat out)"
echo "expected: each of four services keeps its only build"
echo "got:      $(cat out)"
! grep -q '^retired' out || exit 1
