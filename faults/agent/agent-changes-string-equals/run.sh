#!/bin/sh
# Graal has an intrinsic for String.equals, with no claim about its bytecode. C2 compiles the bytecode.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/newer-apis/apis.sh"
compile classes "$here/Login.java" "$here/Spy.java"
printf 'Premain-Class: Spy\nCan-Redefine-Classes: true\n' >manifest
"$bin/jar" cfm spy.jar manifest
seed -cp classes Login 20000
plain -javaagent:spy.jar -cp classes Login 2000000
instance Login.matches -javaagent:spy.jar -cp classes Login 20
compare "another agent has changed String.equals"
finish
