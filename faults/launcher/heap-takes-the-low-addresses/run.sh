#!/bin/sh
# The heap lies below 2 GB, where plain java leaves room for native code that needs MAP_32BIT.
# Whether such a mapping succeeds is left to chance under plain java too, so this compares the heap's place.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/hello.sh"
place() {
  "$@" -Xms32m -Xlog:gc+heap+coops=debug:stdout:none -jar app.jar 2>got.err </dev/null | sed 's/,.*//'
}
for heap in 1g 2g 3g 8g; do
  place "$bin/java" $jvm -Xmx$heap >expected
  grep -q 'Heap address' expected || broken "the JVM does not say where its heap is: $(cat expected)"
  place "$launcher" java -- $jvm -Xmx$heap >got
  compare "-Xmx$heap"
done
finish
