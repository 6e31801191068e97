#!/bin/sh
# Shared code with large frames is in a cycle that no one compile shows, so a fresh instance overflows the stack at a depth that the interpreter serves.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Relay.java" "$here/../inlined-frames-overflow-a-recursion/Chain.java"
# As if that method were large, or one of many behind an interface.
jvm="$jvm -XX:CompileCommand=quiet -XX:CompileCommand=dontinline,Relay::rest"
plain -Xint -cp classes Relay 3 4000
grep -q signed expected || broken "the interpreter overflows too"
instance - -cp classes Relay 3 4000
control "with an empty cache"
seed -cp classes Relay 3000000 10
# If the recursion's code was refused, its callee's still comes.
shared=Relay.walk
has_entry "$shared" || shared=Chain.sign

warm $shared -cp classes Relay 3 4000
compare "the fourth request has a chain of 4,000"
finish
