#!/bin/sh
# Under the @system-service of a systemd that does not know close_range, which plain java survives, an instance dies of SIGSYS.
# shellcheck disable=SC2046,SC3045
# The control allows close_range. It needs cc and systemd-analyze, and filters only its own children.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/service.sh"
ulimit -c 0
service Shop
seed -jar Shop.jar
calls() {
  for call; do
    case $call in
    @*) (calls $(systemd-analyze syscall-filter $call 2>/dev/null | sed '1d; /#/d')) ;;
    "$unknown") ;;
    *) printf '#ifdef SYS_%s\nALLOW(SYS_%s)\n#endif\n' $call $call ;;
    esac
  done
}
real=$launcher launcher=$work/filtered
printf '#!/bin/sh\nexec "%s" "%s" "$@"\n' "$work/filter" "$real" >filtered
chmod +x filtered
for unknown in nothing close_range; do
  calls @system-service >allowed.h
  grep -q SYS_futex allowed.h || broken "no systemd-analyze"
  cc -I. -o filter "$here/../../seeder/seeder-dies-under-systemd-filter/filter.c" 2>cc.log || broken "$(cat cc.log)"
  ./filter "$bin/java" $jvm -jar Shop.jar </dev/null >expected || broken "plain java does not survive the filter"
  echo "exit 0" >>expected
  instance Shop.mix -jar Shop.jar
  compare "an instance under @system-service less $unknown"
  [ $unknown = close_range ] || [ $wrong = 0 ] || broken "the control failed: $(cat report)"
  [ $wrong = 1 ] || has_code || broken "no cached code ran: $(cat got.err)"
done
finish
