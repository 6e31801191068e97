#!/bin/sh
# Shared code skips what an agent has woven into VarHandleGuards, where an intrinsic's bytecode calls a handle.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
. "$here/../../lib/newer-apis/apis.sh"
# That case's service, whose advice now goes into the guard. The offset is its third parameter too.
other=$here/../intrinsic-skips-a-callee-behind-a-handle
sed 's/VarHandleByteArrayAsInts$ArrayHandle/VarHandleGuards/; s/"get", "("/"guard_LI_I", "("/; /insertionSort/d' "$other/Probe.java" >Probe.java
compile classes Probe.java "$other/Weaver.java"
printf 'Premain-Class: Weaver\nCan-Redefine-Classes: true\n' >manifest
"$bin/jar" cfm probe.jar manifest -C classes . || broken "no jar"
set -- -javaagent:probe.jar -cp probe.jar Probe
seed "$@" 200000 never

plain "$@" 20 never
warm Probe.digest "$@" 20 never
control 'with no weaving'

plain "$@" 20 early
judged Probe.digest 'it has other bytecode' "$@" 20 early
compare "the instance's agent acts early: $(code_of Probe.digest)"
finish
