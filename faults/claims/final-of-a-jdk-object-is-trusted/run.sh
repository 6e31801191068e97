#!/bin/sh
# A final of one of the JDK's objects keeps its old value in shared code once Unsafe has overwritten it.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Days.java"
export PIN=7391001
set -- -Dsun.misc.unsafe.memory.access=allow -cp classes Days
seed "$@" 40000 never
plain "$@" 20 never
warm Days.mask "$@" 20 never
control "with the object left alone"

plain "$@" 20 last
warm Days.mask "$@" 20 last
compare "an object that is overwritten after 20 calls"
finish
