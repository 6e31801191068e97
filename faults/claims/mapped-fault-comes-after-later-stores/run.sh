#!/bin/sh
# Shared code goes on after a read from a truncated mapped file, though its caller has a handler for InternalError.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Ledger.java"
seed -cp classes Ledger 3000000 keep

plain -cp classes Ledger 20 keep
warm_and_judged Ledger.offset Ledger.book 'has called FileChannel.map' -cp classes Ledger 20 keep
control "with the file left whole"

plain -cp classes Ledger 20 cut
grep -q '^exit 0' expected || broken "plain java fails too: $(cat expected.err)"
warm_and_judged Ledger.offset Ledger.book 'has called FileChannel.map' -cp classes Ledger 20 cut
compare "the file is cut short before the 21st read"
finish
