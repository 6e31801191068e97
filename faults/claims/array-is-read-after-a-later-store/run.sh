#!/bin/sh
# Shared code for Arrays.hashCode, Arrays.equals or a builder's getChars sees a store that follows the call, where a fresh JVM is right.
# C2 does not know which memory those intrinsics read, and moves them behind the store. Plain java does so too once it is hot.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Reuse.java"
methods='hashInts hashBytes hashChars hashShorts sameBytes sameChars copyOut'

# shellcheck disable=SC2317
has_all_code() {
  for each in $methods; do
    method=Reuse.$each
    has_code || return
  done
}

plain -Xint -cp classes Reuse 50
# C2 has other instructions for these with AVX-512.
for flag in -Dx -XX:UseAVX=2; do
  seed "$flag" -cp classes Reuse 300000
  instance_until has_all_code "$flag" -cp classes Reuse 50
  compare "50 calls of each with cached code, with $flag"
done
finish
