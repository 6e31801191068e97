#!/bin/sh
# In a small heap of the host's, cached code makes a guest run out of memory sooner than it does without a cache.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/small/small.sh"
python3 "$here/generate.py" >Shop.java
guest classes Shop.java
"$launcher" run --seed -Dbefore=100 -Dafter=0 -Drows=0 -cp classes Shop >seeder.out 2>&1 || broken "$(cat seeder.out)"

# load HEAP ROUNDS_BEFORE ROUNDS_AFTER OPTION
load() {
  FLEETWARM_JAVA_OPTS=-XX:MaxHeapSize=$1 "$launcher" run "$4" -Dbefore="$2" -Dafter="$3" -Drows=9999 -cp classes Shop 2>err
  echo "exit $?"
}
both() {
  load "$@" --cache= >expected
  grep -q 'exit 0' expected || broken "the control failed: $(cat expected err)"
  load "$@" --stats=stats.json >got
  installed=$(statistic stats.json installed_from_cache)
  [ "$installed" -gt 0 ] || broken "no cached code ran: $(cat got err)"
  compare "a heap of $1, $2 rounds before it is full and $3 after, $installed installs"
}
both 96m 25 0
both 64m 25 0
both 96m 1 25
finish
