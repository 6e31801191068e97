#!/bin/sh
# With libfleetwarm.so in LD_PRELOAD, a program with no C library does not start under LD_BIND_NOW, and a preloaded profiler's timer kills java.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/hello.sh"
ours=$installed/lib/libfleetwarm.so
{ gcc -nostdlib -pie -o bare "$here/bare.c" && gcc -shared -fPIC -o timer.so "$here/timer.c"; } 2>cc.log || broken "$(cat cc.log)"

try 'control: the timer alone' env "LD_PRELOAD=$work/timer.so" "$bin/java" $jvm -jar app.jar
end_of_control
try 'the timer' env "LD_PRELOAD=$ours:$work/timer.so" "$bin/java" $jvm -jar app.jar
echo 'exit 0' >expected
try 'no C library' env LD_BIND_NOW=1 "LD_PRELOAD=$ours" ./bare
finish
