#!/bin/sh
# A recursion's shared code has its callees' spills in every frame, so a fresh instance overflows the stack at a depth that fresh plain java serves.
. "$(dirname "$0")/../common.sh"
. "$here/../lib-claims/claims.sh"
compile classes "$here/Chain.java"
plain -cp classes Chain 3 9000
grep -q signed expected || broken "plain java overflows too"
instance - -cp classes Chain 3 9000
control "with an empty cache"
seed -cp classes Chain 3000000 10

plain -cp classes Chain 3 2000
warm Chain.walk -cp classes Chain 3 2000
control "with a shorter chain"

plain -cp classes Chain 3 9000
warm Chain.walk -cp classes Chain 3 9000
compare "the fourth request has a chain of 9,000"
finish
