#!/bin/sh
# Received code that is never used keeps its heap, so a guest that ends well without a cache dies of an OutOfMemoryError.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/small/small.sh"
python3 "$here/generate.py" >Shop.java
guest classes Shop.java

# load OPTION...
load() {
  FLEETWARM_JAVA_OPTS=-Xmx96m "$launcher" run "$@" -Dmegabytes=81 -cp classes Shop >got 2>got.err
  echo "exit $?" >>got
}
printf '1296 rows\nexit 0\n' >expected
load --cache ''
cmp -s expected got || broken "the control failed: $(cat got got.err)"
compare "control: no cache"
load
cmp -s expected got || broken "the control failed: $(cat got got.err)"
compare "control: an empty cache"
"$launcher" run --seed -cp classes Shop all >seeder.out 2>&1 || broken "$(cat seeder.out)"
load --stats stats.json
compare "a seeded cache, with $(statistic stats.json entries_held_bytes) bytes held: $(cat got.err)"
finish
