#!/bin/sh
# Fails if SystemCallFilter=@system-service, which plain java survives, kills a seeder, an instance or a node.
# shellcheck disable=SC2046,SC3045
# The control allows mincore too. It needs cc and systemd-analyze, and filters only its own children.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/twin.sh"
. "$here/../../lib/claims/claims.sh"
named='--name case'
ulimit -c 0
compile classes "$here/Orders.java"
calls() {
  for call; do
    case $call in
    @*) (calls $(systemd-analyze syscall-filter $call 2>/dev/null | sed '1d; /#/d')) ;;
    *) printf '#ifdef SYS_%s\nALLOW(SYS_%s)\n#endif\n' $call $call ;;
    esac
  done
}
real=$launcher launcher=$work/filtered
printf '#!/bin/sh\nexec "%s" "%s" "$@"\n' "$work/filter" "$real" >filtered
chmod +x filtered
for allowed in '@system-service mincore' @system-service; do
  calls $allowed >allowed.h
  grep -q SYS_futex allowed.h || broken "no systemd-analyze"
  cc -I. -o filter "$here/filter.c" 2>cc.log || broken "$(cat cc.log)"
  ./filter "$bin/java" $jvm -cp classes Orders </dev/null >expected || broken "plain java does not survive $allowed"
  echo "exit 0" >>expected
  "$launcher" java --seed $named -- $jvm -cp classes Orders </dev/null >got 2>got.err
  echo "exit $?" >>got
  compare "a seeder under $allowed"
  against "an instance under $allowed" Orders.price -cp classes Orders
  [ "$allowed" = @system-service ] || [ $wrong = 0 ] || broken "the control failed: $(cat report)"
done

# The same node again, now filtered, and the parts of an instance that only some options use.
kill "$node" && wait "$node"
"$launcher" cluster --nodes 1 --port "$port" --data "data$try" >filtered.log 2>&1 &
node=$!
until grep -qsw ready filtered.log || ! kill -0 "$node" 2>/dev/null; do sleep 0.1; done
FLEETWARM_CACHE=localhost:$port
seed -XX:+UseCondCardMark -cp classes Orders
# shellcheck disable=SC2317
is_explained() { has_code && "$launcher" explain --pid "$pid" >explained 2>&1; }
instance_until is_explained -XX:+UseCondCardMark -cp classes Orders
"$launcher" retire --unused-for 1s >retired 2>&1 || cat retired filtered.log >>got
compare "a node, a host's name, explain and retire under @system-service"
finish
