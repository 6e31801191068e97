#!/bin/sh
# A caught IllegalAccessError makes an instance drop all compiled code, so a deep request that it has just served overflows the stack.
. "$(dirname "$0")/../../lib/common.sh"
compile classes --add-exports java.base/sun.nio.ch=ALL-UNNAMED "$here/Tree.java"
seed -cp classes Tree none
plain -cp classes Tree none
instance - -cp classes Tree none
cmp -s expected got || broken "the control, without the probe, differs: $(cat got got.err)"

plain -cp classes Tree probe
grep -q overflowed expected && broken "plain java overflows too"
# On a busy machine C1 may catch up with the descent.
for _ in 1 2 3 4 5; do
  instance - -cp classes Tree probe
  cmp -s expected got || break
done
compare "the same request, before and after the probe"
finish
