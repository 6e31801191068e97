#!/bin/sh
# A KeyedCache that compiles faster than a healthy cache saves drops values, although the heap has room for them.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/clients/embed.sh"
compile classes -cp "$api" "$here/Engine.java" "$here/../../lib/clients/Keyed.java"

# burst VALUES
burst() {
  timeout 100 "$bin/java" -XX:+UseSerialGC -Xmx96m -cp "$api:classes" Engine "$1" >got 2>got.err
  echo "exit $?" >>got
  printf 'saved %s\nexit 0\n' "$1" >expected
}
burst 100
cmp -s expected got || broken "the control failed: $(cat got got.err)"
compare "control: 3 MiB in a heap of 96"
burst 1000
compare "31 MiB: $(cat got.err)"

# The heap cannot hold this burst, so values may be dropped. The program must not notice.
burst 8000
sed -i 1d got expected
compare "250 MiB: $(cat got.err)"
finish
