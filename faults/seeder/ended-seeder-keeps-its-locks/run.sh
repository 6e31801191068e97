#!/bin/sh
# A seeder that has ended keeps its file locks while it compiles and saves, so its successor cannot take them.
. "$(dirname "$0")/../../lib/common.sh"
ports=$here/../ended-seeder-keeps-its-ports
compile classes "$ports/Holder.java"
printf 'a lock: free\nexit 0\n' >expected
python3 "$ports/successor.py" locks $((port + 200)) "$node" \
  "$launcher" java --seed -- $jvm -cp classes Holder $((port + 200)) >got 2>got.err || broken "$(cat got got.err)"
compare "while the seeder waits for a cache that is paused"
finish
