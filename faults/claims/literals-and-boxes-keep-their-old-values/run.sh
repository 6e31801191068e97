#!/bin/sh
# A static of String's, a literal, a cached box or an ordinal keeps its old value in shared code once it is overwritten.
# shellcheck disable=SC2317
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Edits.java"
export PIN=7391001
set -- -Dsun.misc.unsafe.memory.access=allow -cp classes Edits

all_have_code() {
  for method in Edits.order Edits.literal Edits.box Edits.ordinal; do has_code || return 1; done
}

seed "$@" 40000 never
plain "$@" 20 never
instance_until all_have_code "$@" 20 never
control "with all left alone"

plain "$@" 20 last
instance_until all_have_code "$@" 20 last
compare "all are overwritten after 20 calls"
finish
