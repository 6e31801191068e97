#!/bin/sh
# A call through an interface of a method that is no longer public throws with another message and trace.
# shellcheck disable=SC2317
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Main.java" "$here/Legacy.java"
LC_ALL=C sed -i 's/\x00\x31\x00/\x00\x30\x00/' classes/Legacy.class # The flags of the method.

both_have_code() {
  for method in Main.charge Main.chargeByHandle; do has_code || return; done
}

seed_public -cp classes Main 200000
# The JDK gives a handle its lasting form after 127 calls.
plain -Xint -cp classes Main 150
grep -q 'throwIllegalAccessError' expected || broken "plain java differs: $(cat expected expected.err)"
instance_until both_have_code -cp classes Main 150
compare "after 150 calls"
finish
