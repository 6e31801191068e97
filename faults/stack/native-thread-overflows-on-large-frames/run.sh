#!/bin/sh
# A thread that native code has started overflows on shared code's large frames, at a depth that the interpreter serves.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
. "$here/../../lib/large-frames.sh"
compile classes "$here/Callback.java" "$worker"
gcc -shared -fPIC -I"$JAVA_HOME/include" -I"$JAVA_HOME/include/linux" -o attach.so "$here/attach.c" || broken "gcc failed"
# The C library would otherwise give it the larger stack of a thread that has ended.
export GLIBC_TUNABLES=glibc.pthread.stack_cache_size=0
set -- --enable-native-access=ALL-UNNAMED -cp classes Callback "$PWD/attach.so"
seed "$@" 3000000
require_large_frame Worker.walk
plain -Xint "$@" 3
grep -q signed expected || broken "the interpreter overflows too"
warm Worker.walk "$never_hot" "$@" 3
compare "on an attached thread of 1 MB"
finish
