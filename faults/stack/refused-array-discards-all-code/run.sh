#!/bin/sh
# A caught IllegalAccessError for an array type makes an instance drop all shared code, so a recursion that was served overflows the stack.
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
warm Tree.total -cp classes Probing 3 probe
compare "the same request, before and after the probe"
finish
