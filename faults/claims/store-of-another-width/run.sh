#!/bin/sh
# A folded static keeps its old value after a store of a fraction, of a part of it, or of it and its neighbour.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Widths.java"
set -- -Dsun.misc.unsafe.memory.access=allow -cp classes Widths
seed "$@" 40000

# shellcheck disable=SC2317
all_have_code() {
  for holder in A B C; do
    method="Widths\$$holder.base"
    has_code || return
  done
}

plain "$@" 20 stores
instance_until all_have_code "$@" 20 stores
compare "a float, the second byte, and a double across two fields"
finish
