#!/bin/sh
# A static final of the JDK's keeps its old value in shared code if the service asked for its offset at its start.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Dozen.java"
set -- -Dsun.misc.unsafe.memory.access=allow -cp classes Dozen
seed "$@" 40000 never
plain "$@" 20 late
warm Dozen.unit "$@" 20 late
control "with the offset asked for after the code is in"

plain "$@" 20 early
instance Dozen.unit "$@" 20 early
compare "the offset is asked for at the start of main, and the static is overwritten after 20 calls"
finish
