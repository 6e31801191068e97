#!/bin/sh
# On Intel with AVX-512, a method that has a loop, floating-point arithmetic and a copy of a text is never shared.
# C2 makes short copies with wide registers there, and the seeder took that for a loop over vectors. Other hosts never showed it.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Bill.java"
seed -cp classes Bill
has_entry Bill.lines || {
  echo "Bill.lines has no entry: $(grep not_shared seeder.json)"
  exit 1
}
plain -cp classes Bill
warm Bill.lines -cp classes Bill
compare 'an instance with that code'
finish
