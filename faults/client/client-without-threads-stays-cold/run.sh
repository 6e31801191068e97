#!/bin/sh
# A client that can get no thread at its start stays without the cache when threads can be had again.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/clients/embed.sh"
compile classes -cp "$api" "$here/../../lib/clients/Keyed.java" "$here/../../lib/clients/ThreadLimit.java" "$here/Engine.java"
engine() {
  MALLOC_ARENA_MAX=1 "$bin/java" -XX:+UseSerialGC -Xmx128m -Xss512m -Xlog:disable \
    -XX:-UseDynamicNumberOfCompilerThreads -cp "$api:classes" Engine "$1" >got 2>err || broken "$(cat err)"
}
engine seed
echo 'received true, saved true' >expected
engine free
cmp -s expected got || broken "the control failed: $(cat got err)"
compare "control: threads can be had"
engine compiles
compare "none at the start, and the engine goes on compiling"
engine saves
compare "none at the start, and the engine only saves"
finish
