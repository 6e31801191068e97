#!/bin/sh
# Asking where a folded static lies makes an instance drop all compiled code, so a deep request that it has just served overflows the stack.
# shellcheck disable=SC2317
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
export=--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED
compile classes "$export" --add-exports java.base/sun.nio.ch=ALL-UNNAMED "$here/Search.java" "$here/../probe-overflows-a-recursion/Tree.java"
set -- "$export" -cp classes Search
seed_public "$@" 200000 none

is_warm() { method=Tree.total && has_code && method=Search.limit && has_code; }

plain -Xbatch "$@" 20000 search
grep -q overflowed expected && broken "plain java overflows too"
instance_until is_warm "$@" 3 none
control "without the search"

# On a busy machine C1 may catch up with the descent.
for _ in 1 2 3 4 5; do
  instance_until is_warm "$@" 3 search
  cmp -s expected got || break
done
compare "the same request, before and after the search"
finish
