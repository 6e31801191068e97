#!/bin/sh
# A KeyedCache keeps each key whose compile has thrown, so queries that do not compile fill the heap.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/clients/embed.sh"
compile classes -cp "$api" "$here/Engine.java" "$here/../../lib/clients/Keyed.java"
engine() {
  timeout 25 "$bin/java" -XX:+UseSerialGC -Xmx64m -XX:+ExitOnOutOfMemoryError -cp "$api:classes" Engine "$@" 2>err
  echo "exit $?"
}
engine map >expected
grep -q 'refused 100000' expected || broken "$(cat expected err)"
engine same >got
cmp -s expected got || broken "the control with one key failed: $(cat got err)"
engine distinct >got
compare "100,000 different queries, of which none compiles"
finish
