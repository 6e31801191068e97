#!/bin/sh
# A failed copy beside linked, locked or merged objects that C2 has removed loses them, or its top frames.
# shellcheck disable=SC2317
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Batch.java"
jvm="$jvm -XX:CompileCommand=quiet -XX:CompileCommand=exclude,Batch::use -cp classes"

all_have_code() {
  for name in linked locked merged; do
    method=Batch.$name
    has_code || return
  done
}

seed Batch 200000 3
plain Batch 20 3
instance_until all_have_code Batch 20 3
control "with a length that fits"
plain Batch 20 1000000000
instance_until all_have_code Batch 20 1000000000
compare "a length that does not fit"
finish
