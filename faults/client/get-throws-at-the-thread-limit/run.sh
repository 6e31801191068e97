#!/bin/sh
# KeyedCache throws an OutOfMemoryError at its caller if the process can start no more threads.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/clients/embed.sh"
compile classes -cp "$api" "$here/../../lib/clients/Keyed.java" "$here/../../lib/clients/ThreadLimit.java" "$here/Engine.java"
engine() {
  MALLOC_ARENA_MAX=1 "$bin/java" -XX:+UseSerialGC -Xmx128m -Xss512m -Xlog:disable \
    -XX:-UseDynamicNumberOfCompilerThreads -cp "$api:classes" Engine "$@" 2>err
}
[ "$(engine seed)" = saved ] || broken "$(cat err)"
[ "$(engine free)" = 'get 7, new 7' ] || broken "the control failed: $(cat err)"
got=$(engine full)
echo "expected: get 7, new 7"
echo "got: $got"
[ -n "$got" ] || broken "$(cat err)"
[ "$got" = 'get 7, new 7' ]
