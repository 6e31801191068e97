#!/bin/sh
# Once a build has more entries than a KeyedCache's budget, it again keeps keys whose compile has thrown, and they fill the heap.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/clients/embed.sh"
compile classes -cp "$api" "$here/Engine.java" "$here/../../lib/clients/Keyed.java"
engine() {
  timeout 60 "$bin/java" -XX:+UseSerialGC -Xmx64m -XX:+ExitOnOutOfMemoryError -cp "$api:classes" Engine "$@" 2>err
  echo "exit $?"
}
printf 'refused 300000\nexit 0\n' >expected
engine 0 distinct >got
cmp -s expected got || broken "the control with an empty cache failed: $(cat got err)"
[ -z "$("$bin/java" -Xmx1g -cp "$api:classes" Engine seed 2>&1)" ] || broken "not seeded"
engine 45000 same >got
cmp -s expected got || broken "the control with one key failed: $(cat got err)"
engine 45000 distinct >got
compare "300,000 different queries, of which none compiles"
finish
