#!/bin/sh
# A seeder that has ended keeps its ports while it compiles and saves, so its successor cannot bind them, and callers hang.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Holder.java"
printf '%s: free\n' 'a port with a thread in accept' 'a port with a selector' 'a port for datagrams' 'a caller' >expected
echo 'exit 0' >>expected
python3 "$here/successor.py" ports $((port + 200)) "$node" \
  "$launcher" java --seed --stats seeder.json -- $jvm -cp classes Holder $((port + 200)) >got 2>got.err || broken "$(cat got got.err)"
compare "while the seeder waits for a cache that is paused"
grep -q '"published_saved": [1-9]' seeder.json || [ "$wrong" = 1 ] || broken "the seeder saved nothing: $(cat got.err)"
finish
