#!/bin/sh
# A guest whose data just fits without a cache dies of an OutOfMemoryError with a seeded one.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/small/small.sh"
python3 "$here/../cached-code-takes-the-guests-heap/generate.py" >Shop.java
guest classes Shop.java

# load MEGABYTES OPTION...
load() {
  size=$1
  shift
  FLEETWARM_JAVA_OPTS=-Xmx96m "$launcher" run "$@" "-Dmegabytes=$size" -cp classes Shop >got 2>got.err
}
most=89
until load $most --cache ''; do
  [ $((most -= 1)) -gt 80 ] || broken "the control, with no cache, failed: $(cat got.err)"
done
cp got expected
"$launcher" run --seed -cp classes Shop all >seeder.out 2>&1 || broken "$(cat seeder.out)"
load $most
compare "$most MB, which fit with no cache: $(cat got.err)"
finish
