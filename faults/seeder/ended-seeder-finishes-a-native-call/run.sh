#!/bin/sh
# A seeder's thread goes on in a native call after the service's exit, and commits a statement that the job has given up.
. "$(dirname "$0")/../../lib/common.sh"
gcc -shared -fPIC -o store.so "$here/store.c" 2>gcc.log || broken "$(cat gcc.log)"
compile classes "$here/Job.java"
job="$jvm --enable-native-access=ALL-UNNAMED -cp classes Job"
printf 'gave up\nexit 3\n' >expected
python3 "$here/drive.py" "$node" "$bin/java" $job >got 2>got.err || broken "$(cat got got.err)"
compare "control: plain java"
python3 "$here/drive.py" "$node" "$launcher" java --seed -- $job >got 2>got.err || broken "$(cat got got.err)"
compare "a seeder whose cache is paused during its exit"
finish
