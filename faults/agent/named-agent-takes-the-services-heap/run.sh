#!/bin/sh
# If the agent is named without heap.so, a service that fits its heap under plain java gets an OutOfMemoryError.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/named.sh"
compile classes "$here/../agent-takes-the-last-of-the-heap/Brim.java"

# A full heap may or may not use its second survivor space, so that is smaller than what the service spares.
jvm='-XX:+UseSerialGC -Xms32m -Xmx32m -Xmn8m -XX:SurvivorRatio=126 -XX:MarkSweepDeadRatio=0 -cp classes'
plain Brim 1000000
grep -qx 'exit 0' expected || broken "$(cat expected expected.err)"
kilobytes=$(($(head -1 expected) - 200))
plain Brim $kilobytes

named "$agent" "$heap_library" Brim $kilobytes
cmp -s expected got || broken "the control failed: $(cat expected got got.err)"
compare "control: the kilobytes that it holds with heap.so"
named "$agent" Brim $kilobytes
compare "without heap.so"
finish
