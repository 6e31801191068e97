#!/bin/sh
# An instance turns off an intrinsic for one method to avoid a compiler's fault, and gets code that uses it.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/../dontinline-is-ignored/Bits.java"
seed -cp classes Bits 40000
set -- -XX:+UnlockDiagnosticVMOptions -XX:CompileCommand=quiet
warm Bits.weight "$@" -XX:CompileCommand=DisableIntrinsic,Bits::other,_bitCount_i -cp classes Bits 20

# This one is first called after the other, which has thus had its chance.
warm Bits.other "$@" -XX:CompileCommand=DisableIntrinsic,Bits::weight,_bitCount_i -cp classes Bits 20
echo "Bits.weight had no cached code" >expected
code_of Bits.weight >got
compare "DisableIntrinsic in an instance, and not in its seeder"
finish
