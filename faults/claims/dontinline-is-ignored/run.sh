#!/bin/sh
# An instance keeps a method from being inlined to avoid a compiler's fault, and gets code that has it inlined.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Bits.java"
seed -cp classes Bits 40000
set -- -XX:+UnlockDiagnosticVMOptions -XX:CompileCommand=quiet
warm Bits.weight "$@" -XX:CompileCommand=dontinline,Bits::weight -XX:CompileCommand=DisableIntrinsic,Bits::other,_bitCount_i -cp classes Bits 20

echo '[{match: "Bits::weight", inline: "-Bits::twice"}]' >inlining
for option in CompileCommand=dontinline,Bits::twice \
  CompilerDirectivesFile=inlining; do
  # This one is first called after the other, which has thus had its chance.
  warm Bits.other "$@" "-XX:$option" -cp classes Bits 20
  echo "Bits.weight had no cached code" >expected
  code_of Bits.weight >got
  compare "$option in an instance, and not in its seeder"
done

# Code that only calls the method is as the option wants it.
set -- "$@" -XX:CompileCommand=dontinline,Bits::twice -cp classes Bits
seed -XX:+UseCondCardMark "$@" 40000
warm Bits.weight -XX:+UseCondCardMark "$@" 20
finish
