#!/bin/sh
# A heap of exactly 2 GB gets no room for the agent, so a service that fills it to its last 100 KB gets an OutOfMemoryError.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/../agent-takes-the-last-of-the-heap/Brim.java"

# A full heap may or may not use its second survivor space, so that is smaller than what the agent takes.
fill() {
  jvm="-XX:+UseSerialGC -Xms$1 -Xmx$1 -Xmn8m -XX:SurvivorRatio=126 -XX:MarkSweepDeadRatio=0 -cp classes"
  plain Brim 10000000
  most=$(head -1 expected)
  printf '%s\nexit 0\n' $((most - 100)) >expected
  instance - Brim $((most - 100))
}

fill 32m
cmp -s expected got || broken "the control, a smaller heap, differs: $(cat got got.err)"
fill 2g
compare "the kilobytes that it can hold"

jvm='-XX:+UseSerialGC -Xms32m -Xmx32766m -cp classes'
plain Brim 1000
instance - Brim 1000
grep -q 'plain java.*-Xmx32672m' got.err || echo "no size is named" >>got
compare "a heap that cannot grow"
instance - -Xmx32672m Brim 1000
grep 'no room' got.err >>got
compare "the size that is named"
finish
