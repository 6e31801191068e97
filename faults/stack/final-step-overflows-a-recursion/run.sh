#!/bin/sh
# A final class's method that calls itself through method references is shared with its large frame, so a fresh instance overflows the stack.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
# shellcheck disable=SC2016
walk='Steps$Step.walk'

# try SOURCE
try() {
  compile classes "$1" "$here/../inlined-frames-overflow-a-recursion/Chain.java"
  # The interpreter alone serves this depth, so no run depends on when C1 is done.
  plain -Xint -cp classes Steps 3 4200
  grep -q signed expected || broken "the interpreter overflows too"
  seed -cp classes Steps 3000000 10
  shared=$walk
  has_entry "$shared" || shared=Chain.sign
  plain -cp classes Steps 3 4200
  warm "$shared" -cp classes Steps 3 4200
}

sed 's/final class Step/class Step/' "$here/Steps.java" >Steps.java
try Steps.java
control "where the class is not final"
try "$here/Steps.java"
compare "the fourth request has a chain of 4,200"
finish
