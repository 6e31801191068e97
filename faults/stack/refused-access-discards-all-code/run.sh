#!/bin/sh
# A caught IllegalAccessError makes an instance drop shared code that cannot depend on it.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes --add-exports java.base/sun.nio.ch=ALL-UNNAMED "$here/Probing.java" "$here/../probe-overflows-a-recursion/Tree.java"
seed -cp classes Probing 200000 none
# Plain java waits for its compilers, and the instance for its shared code.
plain -Xbatch -cp classes Probing 20000 none
grep -q overflowed expected && broken "plain java overflows too"
warm Tree.total -cp classes Probing 3 none
control "without the probe"

plain -Xbatch -cp classes Probing 20000 probe
warm Tree.total -Xlog:jit+compilation=debug:file=compiles.log:none:filecount=0 -cp classes Probing 3 probe
compare "the same request, before and after the probe"
# A discard need not overflow the stack, which is doubled. So HotSpot's own log is asked too.
grep -q 'made not entrant' compiles.log || broken "the JVM logs no discards"
: >expected
grep -E ' 4 +Tree::total .*marked for deoptimization' compiles.log >got
compare "discards of the recursion's shared code"
finish
