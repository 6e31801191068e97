#!/bin/sh
# A guest whose build takes most of the host's heap runs out of memory sooner with a cache than without one.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/small/small.sh"
python3 "$here/../installed-code-takes-the-guests-heap/generate.py" >Shop.java
guest classes Shop.java
"$launcher" run --seed -Dbefore=100 -Dafter=0 -Drows=0 -cp classes Shop >seeder.out 2>&1 || broken "$(cat seeder.out)"

# fill HEAP OPTION
fill() {
  FLEETWARM_JAVA_OPTS=-XX:MaxHeapSize=$1 timeout -s KILL 180 \
    "$launcher" run "$2" -Dbefore=10 -Dafter=0 -Drows=9999 -cp classes Shop 2>err
  echo "exit $?"
}
both() {
  fill "$1" --cache= >expected
  fill "$1" --stats=stats.json >got
  compare "a heap of $1, without a cache and with $(statistic stats.json installed_from_cache) installs"
}
both 96m
[ "$wrong" = 0 ] && grep -qx 'exit 0' got || broken "the control failed: $(cat report err)"
[ "$(statistic stats.json installed_from_cache)" -gt 0 ] || broken "the control ran no cached code"
both 40m
grep -q 'running cache-free: the build leaves too little' err || wrong=1
finish
