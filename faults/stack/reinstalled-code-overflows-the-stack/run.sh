#!/bin/sh
# Shared code that has just been dropped is put back over C1's, and sends a deep recursion into the interpreter, where it overflows.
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
for _ in 1 2 3 4 5; do
  warm Ledger.total -cp classes Ledger -1 150
  cmp -s expected got || break
done
compare "with refunds, which the seeder never saw"
finish
