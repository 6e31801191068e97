#!/bin/sh
# Each kind of arithmetic gives the interpreter's NaN in shared code, whether or not the seeder has met NaNs.
# shellcheck disable=SC2317
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Sums.java"
jvm="$jvm -XX:CompileCommand=quiet -XX:CompileCommand=exclude,Sums::all -cp classes"

all_have_code() {
  for name in sum product timesOne byOne lessZero thereAndBack ceiling greater fused rest inChain; do
    method=Sums.$name
    has_code || return
  done
}

plain Sums 20 never
seed Sums 200000 often
instance - Sums 20 never
compare "the seeder has met NaNs"
seed Sums 200000 never
instance_until all_have_code Sums 20 never
compare "the seeder has met none"
finish
