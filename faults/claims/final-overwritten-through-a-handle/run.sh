#!/bin/sh
# A static final that the service overwrites through a method handle keeps its old value in shared code.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Limits.java"
set -- -Dsun.misc.unsafe.memory.access=allow -cp classes Limits
seed "$@" 40000 never
plain "$@" 20 never
warm Library.allows "$@" 20 never
control "with the limit left alone"

plain "$@" 20 raise
warm Library.allows "$@" 20 raise
compare "a limit that is raised after 20 calls"

seed_public -XX:+UseCondCardMark "$@" 40000 never
warm Library.allows -XX:+UseCondCardMark "$@" 20 raise
compare "the same, where --public lets code fold the limit"
finish
