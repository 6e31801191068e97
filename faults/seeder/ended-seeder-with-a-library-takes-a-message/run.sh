#!/bin/sh
# A seeder that has called a native library keeps the connections on which it waited, and takes messages that nobody handles.
. "$(dirname "$0")/../../lib/common.sh"
echo 'void Java_Worker_call(void) {}' >codec.c
gcc -shared -fPIC -o codec.so codec.c 2>gcc.log || broken "$(cat gcc.log)"
compile classes "$here/Worker.java"
printf '%s: closed before the process has ended\n' 'a read' 'a read with a timeout' 'a selector' >expected
python3 "$here/queue_server.py" "$node" "$launcher" java --seed -- $jvm --enable-native-access=ALL-UNNAMED \
  -cp classes Worker >got 2>got.err || broken "$(cat got got.err)"
compare "while the seeder waits for a cache that is paused"
finish
