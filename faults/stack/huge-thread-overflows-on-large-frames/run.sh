#!/bin/sh
# A thread that keeps the size of its stack overflows on shared code's large frames, at a depth that the interpreter serves.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
. "$here/../../lib/large-frames.sh"
compile classes "$worker"
seed -cp classes Worker 3000000 10 0
plain -Xint -cp classes Worker 3 2100000 $((256 << 20))
grep -q signed expected || broken "the interpreter overflows too"
warm Worker.walk "$never_hot" -cp classes Worker 3 2100000 $((256 << 20))
control "on a thread of 256 MB"
warm Worker.walk "$never_hot" -cp classes Worker 3 2100000 $((257 << 20))
compare "on a thread of 257 MB"
finish
