#!/bin/sh
# An entry waits for good for a class that its code does not rely on: an interface in a descriptor, or a receiver that stood only in a profile.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Till.java"
seed_public -cp classes Till 200000 all

plain -cp classes Till 20
for routine in Till.audited Till.books; do
  has_entry $routine || broken "$routine has no entry: $(cat entry.txt)"
  warm $routine -cp classes Till 20
  compare "$routine, in an instance that lacks Auditor and Voucher"
done
finish
