#!/bin/sh
# A class has lost an interface. Shared code calls getClass() through it, where a fresh plain JVM throws.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Caller.java"
seed -cp classes Caller 200000
plain -cp classes Caller 20
warm Caller.kind -cp classes Caller 20
control "whose Box has the interface"

compile classes "$here/later/Box.java"
plain -cp classes Caller 20
instance - -cp classes Caller 20
control "with no code for this build"
seed -cp classes Caller 200000
judged Caller.kind "the resolution at" -cp classes Caller 20
compare "the 21st call"
finish
