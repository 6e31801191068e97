#!/bin/sh
# A final of an object that --public names keeps its old value in shared code once Unsafe has overwritten it.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Rates.java"
set -- -Dsun.misc.unsafe.memory.access=allow -cp classes Rates
seed "$@" 40000 never
plain "$@" 20 raise
warm Rates.percent "$@" 20 raise
control "without --public"

seed_public -XX:+UseCondCardMark "$@" 40000 never
warm Rates.percent -XX:+UseCondCardMark "$@" 20 raise
compare "a record that is overwritten after 20 calls"
finish
