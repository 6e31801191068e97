#!/bin/sh
# A recursion's shared code has its callees' spills in every frame, so a fresh instance overflows the stack at a depth that fresh plain java serves.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Chain.java"
# The interpreter alone serves this depth, so no run depends on when C1 is done.
plain -Xint -cp classes Chain 3 7700
grep -q signed expected || broken "the interpreter overflows too"
instance - -cp classes Chain 3 7700
control "with an empty cache"
seed -cp classes Chain 3000000 10
# If the recursion's code was refused, its callee's still comes.
shared=Chain.walk
has_entry "$shared" || shared=Chain.sign

plain -cp classes Chain 3 2000
warm $shared -cp classes Chain 3 2000
control "with a shorter chain"

plain -cp classes Chain 3 7700
warm $shared -cp classes Chain 3 7700
compare "the fourth request has a chain of 7,700"
finish
