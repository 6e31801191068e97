#!/bin/sh
# A handle, an offset, a table or an object in a library's static, or a number in the JDK's, keeps its old value in shared code once it is overwritten.
# shellcheck disable=SC2317
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Swaps.java"
set -- -Dsun.misc.unsafe.memory.access=allow -cp classes Swaps

all_have_code() {
  for method in Swaps.handle Swaps.offset Swaps.table Swaps.object Swaps.number; do has_code || return 1; done
}

seed "$@" 40000 never
for fact in 'handle HANDLE.fieldOffset is 12' 'offset OFFSET is 12' 'table TABLE has' 'object OBJECT is an object of' 'number NOT_SIZED is 128'; do
  { has_entry "Swaps.${fact%% *}" && grep -q "${fact#* }" entry.txt; } || broken "no entry says that ${fact#* }: $(cat entry.txt)"
done
plain "$@" 20 never
instance_until all_have_code "$@" 20 never
control "with all left alone"

plain "$@" 20 late
instance_until all_have_code "$@" 20 late
compare "all are found and overwritten after 20 calls"

plain "$@" 20 early
warm Swaps.other "$@" 20 early
compare "all are found at the start of main, and overwritten after 20 calls"
finish
