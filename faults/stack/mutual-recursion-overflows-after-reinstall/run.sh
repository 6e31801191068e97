#!/bin/sh
# In a recursion through two methods, dropped shared code is still put back, and a depth that plain java handles overflows the stack.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Ledger.java"
seed -cp classes Ledger 1 100000
plain -cp classes Ledger 1 150
warm Ledger.total -cp classes Ledger 1 150
control "with the seeder's kind of traffic"

plain -cp classes Ledger -1 150
grep -q total expected || broken "plain java overflows too"
# On a busy machine C1 may catch up with the descent.
for _ in 1 2 3 4 5 6 7 8; do
  warm Ledger.total -cp classes Ledger -1 150
  cmp -s expected got || break
done
compare "with refunds, which the seeder never saw"
finish
