#!/bin/sh
# A frequent zero divisor of Integer.divideUnsigned goes through the interpreter for good, where plain java's compiled code throws.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Shares.java"
seed -cp classes Shares 1

# add_traps FILE: the program has 31,300 faults.
add_traps() {
  traps=$(grep -c div0_check traps.log)
  if [ "$traps" -lt 300 ]; then echo "few faults were traps"; else echo "many faults were traps"; fi >>"$1"
}

set -- -Xlog:deoptimization=debug:file=traps.log:none:filecount=0 -cp classes Shares 0
plain "$@"
add_traps expected
warm Shares.share "$@"
add_traps got
compare "one divisor in 64 is zero"
finish
