#!/bin/sh
# The heap lies below 2 GB, where plain java leaves room for native code that needs MAP_32BIT.
# Whether such a mapping succeeds is left to chance under plain java too, so this compares the heap's place.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/hello.sh"

# The heap grows downwards by the agent's room, so this prints its end, what it takes below 2 GB, and its encoding.
place() {
  "$@" -Xms32m -Xlog:gc+heap+coops=debug:stdout:none -jar app.jar 2>got.err </dev/null >out
  grep -v '^Heap address' out
  sed -n 's/^Heap address: \(.*\), size: \(.*\) MB,/\1 \2/p' out | while read -r start megabytes encoding; do
    echo "Heap addresses end at $((start + (megabytes << 20))), with $((start < 1 << 31 ? (1 << 31) - start : 0)) below 2 GB. $encoding"
  done
}
# Where that room takes a heap past a border, it must lie as plain java's of the larger size does.
for sizes in 1g 2040m 2044m:2052m 2g:2056m 3g 8g 30704m 30g:30728m; do
  heap=${sizes%:*}
  place "$bin/java" $jvm "-Xmx${sizes#*:}" >expected
  grep -q 'Heap address' expected || broken "the JVM does not say where its heap is: $(cat expected)"
  place "$launcher" java -- $jvm "-Xmx$heap" >got
  compare "-Xmx$heap"
done
finish
