#!/bin/sh
# Shared code that is dropped at the top of a deep recursion leaves the descent to the interpreter, where plain java has C1's code.
. "$(dirname "$0")/../../lib/usual-stacks.sh"
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Ledger.java"
seed -cp classes Ledger 100000 1
plain -cp classes Ledger 150 1
warm Ledger.total -cp classes Ledger 150 1
control "with the seeder's kind of traffic"

plain -cp classes Ledger 150 -1
grep -q total expected || broken "plain java overflows too"
# On a busy machine C1 may catch up with the descent.
for _ in 1 2 3 4 5; do
  warm Ledger.total -cp classes Ledger 150 -1
  cmp -s expected got || break
done
compare "the first refund is in the long list"
finish
