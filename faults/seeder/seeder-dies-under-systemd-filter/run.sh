#!/bin/sh
# Fails if SystemCallFilter=@system-service, which plain java survives, kills a seeder or an instance.
# shellcheck disable=SC2046,SC3045
# The control allows mincore too. It needs cc and systemd-analyze, and filters only its own children.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/twin.sh"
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
  "$launcher" java --seed --name case -- $jvm -cp classes Orders </dev/null >got 2>got.err
  echo "exit $?" >>got
  compare "a seeder under $allowed"
  against "an instance under $allowed" Orders.price -cp classes Orders
  [ "$allowed" = @system-service ] || [ $wrong = 0 ] || broken "the control failed: $(cat report)"
done
finish
