#!/bin/sh
# A service that fits its heap under plain java with 100 KB to spare gets an OutOfMemoryError beside the agent.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Brim.java"
jvm='-XX:+UseSerialGC -Xms32m -Xmx32m -XX:MarkSweepDeadRatio=0 -cp classes'
plain Brim 1000000
most=$(head -1 expected)

plain Brim $((most - 4000))
instance - Brim $((most - 4000))
cmp -s expected got || broken "the control, with 4 MB to spare, differs: $(cat got got.err)"

plain Brim $((most - 100))
[ "$(head -1 expected)" = $((most - 100)) ] || broken "plain java held $most KB once, and then $(cat expected)"
instance - Brim $((most - 100))
compare "the kilobytes that it can hold"
finish
