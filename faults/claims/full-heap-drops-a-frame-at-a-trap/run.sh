#!/bin/sh
# With a full heap, a branch that the seeder never took leaves a lock held, if C2 has removed an object in that frame.
# The branch lies under no handler: it is in the finally, or between the lock and the try.
# shellcheck disable=SC2317
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Ledger.java"
jvm="$jvm -Xmx16m -XX:-UseGCOverheadLimit -XX:CompileCommand=quiet -XX:CompileCommand=exclude,Ledger::use -cp classes"

all_have_code() {
  for name in inFinally beforeTry merged inCallee; do
    method=Ledger.$name
    has_code || return
  done
}

seed Ledger 200000 room
plain Ledger 20 room
instance_until all_have_code Ledger 20 room
control "a heap with room"
plain Ledger 20 full
grep -qxF "locked: [false, false, false, false]" expected || broken "plain java says $(cat expected)"
instance_until all_have_code Ledger 20 full
compare "a full heap"
finish
