#!/bin/sh
# A seeder takes a hot recursive method's code away to compile it again, and deep requests overflow the stack meanwhile.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Fees.java"

# both KIND
both() {
  plain -cp classes Fees "$1"
  grep -q answered expected || broken "plain java overflows too"
  seed -cp classes Fees "$1"
  { cat seeder.out && echo "exit 0"; } >got
}

both constant
control "with a constant fee"
both setting
compare "a seeder, with the fee in a static final"
finish
