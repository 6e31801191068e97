#!/bin/sh
# Under G1, code with a large frame is not installed, although the service has no virtual thread.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Chain.java"
for collector in Serial G1; do
  jvm="-XX:+Use${collector}GC -Xmx512m -cp classes -XX:CompileCommand=quiet -XX:CompileCommand=dontinline,Chain::far"
  seed Chain 10 platform
  instance Chain.walk Chain 10 platform >had
  cp had got
  echo "Chain.walk had cached code" >expected
  compare "$collector, with platform threads only"
done
finish
