#!/bin/sh
# An instance keeps a method from being inlined, and gets code that has it inlined in itself through a handle.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Steps.java"
seed_public -cp classes Steps 40000
warm Steps.count -cp classes Steps 120

# This one is first called after the other, which has thus had its chance.
warm Steps.other -XX:CompileCommand=quiet -XX:CompileCommand=dontinline,Steps::count -cp classes Steps 120
echo "Steps.count had no cached code" >expected
code_of Steps.count >got
compare "dontinline in an instance, and not in its seeder"
finish
