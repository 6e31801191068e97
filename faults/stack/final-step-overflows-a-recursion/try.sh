# shellcheck shell=sh disable=SC2034,SC2154
. "$here/../../lib/claims/claims.sh"
# shellcheck disable=SC2016
walk='Steps$Step.walk'

# try SOURCE
try() {
  compile classes "$1" "$here/../inlined-frames-overflow-a-recursion/Chain.java"
  # The interpreter alone serves this depth, so no run depends on when C1 is done.
  plain -Xint -cp classes Steps 3 "$depth"
  grep -q signed expected || broken "the interpreter overflows too"
  seed -cp classes Steps 3000000 10
  shared=$walk
  has_entry "$shared" || shared=Chain.sign
  plain -cp classes Steps 3 "$depth"
  warm "$shared" -cp classes Steps 3 "$depth"
}
