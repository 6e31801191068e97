#!/bin/sh
# With a serial heap that starts small, an instance runs out of memory where plain java happens to grow its young generation.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/../agent-takes-the-last-of-the-heap/Brim.java"
jvm='-XX:-CreateCoredumpOnCrash -XX:+UseSerialGC -XX:-UseGCOverheadLimit -XX:-UseAdaptiveSizePolicy -cp classes'
# On Temurin, plain java's stays small too.
export JAVA_HOME="${OTHER_JDK:-/none}"
bin=$JAVA_HOME/bin
[ -x "$bin/java" ] || broken "name conda-forge's JDK 25 in OTHER_JDK"
plain -XX:MaxRAM=96m Brim 1000000
instance - -XX:MaxRAM=96m Brim "$(head -1 expected)"
compare "the kilobytes that it holds"
finish
