#!/bin/sh
# While the cache is down, a KeyedCache keeps the bytes of all that it compiles, and the program dies of a full heap.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/clients/embed.sh"
compile classes -cp "$api" "$here/Engine.java" "$here/../../lib/clients/Keyed.java"

# engine PREFIX: its status is 3 after an OutOfMemoryError.
engine() {
  timeout 100 "$bin/java" -XX:+UseSerialGC -Xmx96m -cp "$api:classes" Engine "$1" >got 2>got.err
  echo "exit $?" >>got
}
printf 'sum 131072000\nexit 0\n' >expected
engine up
cmp -s expected got || broken "the control failed: $(cat got got.err)"
compare "control: the cache is up"
kill "$node"
wait "$node"
node=''
engine down
compare "the cache is down (3 is an OutOfMemoryError)"
finish
