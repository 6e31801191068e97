#!/bin/sh
# Shared code that inlines much stays in use though each call meets a path that it left out, and goes on in the interpreter.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Wide.java"
seed -XX:CompileCommand=exclude,Wide::main -cp classes Wide 40
plain -cp classes Wide 0
warm Wide.root -Xlog:deoptimization=debug:file=traps.log:none:filecount=0 -cp classes Wide 0
echo "unstable_if reinterpret" >>expected
grep -F Wide.root traps.log | grep -o 'unstable_if [a-z_]*' >>got
compare "what the trap does about its code"
finish
