#!/bin/sh
# A literal in a builder's chain, or a piece of a concatenation, keeps its old text in shared code once it is overwritten.
# shellcheck disable=SC2317
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Joins.java"
set -- -Dsun.misc.unsafe.memory.access=allow -cp classes Joins

all_have_code() {
  for method in Joins.chain Joins.texts Joins.plus Joins.shares; do has_code || return 1; done
}

seed "$@" 200000 never
# A joined chain makes no builder, and has C2's own literal for the least number.
{ has_entry Joins.chain && grep -qF '"-2147483648"' entry.txt && ! grep -qx ' *java.lang.StringBuilder' entry.txt; } ||
  broken "the chain was not joined: $(cat entry.txt)"
plain "$@" 20 never
instance_until all_have_code "$@" 20 never
control "with all left alone"

plain "$@" 20 last
instance_until all_have_code "$@" 20 last
compare "the texts are overwritten after 20 calls"
finish
