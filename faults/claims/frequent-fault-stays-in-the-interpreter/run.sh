#!/bin/sh
# Shared code with no handler leaves each of its frequent faults to the interpreter for good, at a thirtieth of plain java's speed.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Sizes.java"
jvm="$jvm -XX:CompileCommand=quiet -XX:CompileCommand=dontinline,Sizes::size"
seed -cp classes Sizes 20000000
plain -cp classes Sizes 20
warm Sizes.size -cp classes Sizes 20
compare "one call in 64 has a null pointer"
finish
