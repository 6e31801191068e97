#!/bin/sh
# An interface's call of a method that is no longer public throws with another message, if only shared code has run that call before.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Main.java" "$here/../hidden-method-throws-another-message/Legacy.java"
LC_ALL=C sed -i 's/\x00\x31\x00/\x00\x30\x00/' classes/Legacy.class # The flags of the method.

seed -cp classes Main 200000
plain -cp classes Main 20
warm Main.charge -cp classes Main 20
compare "after one call with a sound receiver"
finish
