#!/bin/sh
# An instance drops the shared code of a lukewarm method for a bet that the seeder's own calls would have lost.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Bets.java"
seed -cp classes Bets 1000 none
for fault in none store; do
  plain -cp classes Bets 3 $fault
  warm Bets.lukewarm -Xlog:deoptimization=debug:file=traps.log:none:filecount=0 -cp classes Bets 3 $fault
  if [ $fault = none ]; then echo 0; else echo 1; fi >>expected
  grep -cF Bets.lukewarm traps.log >>got
  compare "the answers and the number of traps, with the fault '$fault'"
done
finish
