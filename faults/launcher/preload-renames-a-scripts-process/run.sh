#!/bin/sh
# With libfleetwarm.so in LD_PRELOAD, the process of a Java script with a "#!" line is called java, and not by the script's name.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/hello.sh"
ln -s "$bin/java" java
printf '#!./java --source 21\nclass Name { public static void main(String[] a) throws Exception { new java.io.FileInputStream("/proc/self/comm").transferTo(System.out); } }\n' >sales
chmod +x sales
./sales >expected 2>log || broken "$(cat log)"
LD_PRELOAD=$installed/lib/libfleetwarm.so ./sales >got 2>log || broken "$(cat log)"
! grep -q "as plain java" log || broken "$(cat log)"
compare "the process's name"
FLEETWARM_OPTIONS=--wrong LD_PRELOAD=$installed/lib/libfleetwarm.so ./sales >got 2>log
grep -q "as plain java" log || broken "$(cat log)"
compare "its name, where it runs as plain java"
finish
