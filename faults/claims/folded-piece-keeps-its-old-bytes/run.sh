#!/bin/sh
# Shared code holds the bytes of a concatenation's piece, although the service can overwrite them through a result.
# shellcheck disable=SC2317
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Pieces.java"
set -- -Dsun.misc.unsafe.memory.access=allow -cp classes Pieces

all_have_code() {
  for method in Pieces.few Pieces.many; do has_code || return 1; done
}

seed "$@" 200000 reads
plain "$@" 20 reads
instance_until all_have_code "$@" 20 reads
control "with the results left alone"

plain "$@" 20 writes
instance_until all_have_code "$@" 20 writes
compare "each result is overwritten"
finish
