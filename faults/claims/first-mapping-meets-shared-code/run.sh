#!/bin/sh
# Shared code that went in before the service mapped its first file goes on after a fault in that file.
# shellcheck disable=SC2317
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/newer-apis/apis.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Pages.java"
jvm="$jvm -Dsun.misc.unsafe.memory.access=allow -XX:CompileCommand=quiet -XX:CompileCommand=exclude,Pages::use -cp classes"

all_have_code() {
  for name in read write raw; do
    method=Pages.$name
    has_code || return
  done
}

seed Pages 200000 never
if has_entry jdk.internal.misc.Unsafe.getIntUnaligned && ! grep -q 'has mapped no file' entry.txt; then
  echo "the entry for Unsafe's own method would stay in"
  wrong=1
fi
plain Pages 20 cut
[ "$(grep -c 'after 0 steps' expected)" = 4 ] || broken "plain java goes on too: $(cat expected expected.err)"
instance_until all_have_code Pages 20 cut
compare "a file is mapped and cut short after 20 calls"
finish
