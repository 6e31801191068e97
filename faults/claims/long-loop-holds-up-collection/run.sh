#!/bin/sh
# Under G1, C2 keeps a safepoint in a counted loop. Graal leaves it out.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Stall.java"
seed -cp classes Stall 20000 only
plain -cp classes Stall 20
instance Stall.mix -cp classes Stall 20
grep collection expected.err got.err
compare "a collection beside a long counted loop"
finish
