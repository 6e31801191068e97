#!/bin/sh
# A folded static keeps its old value in shared code if the service overwrites it without asking the VM where it lies.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Guess.java"
set -- -Dsun.misc.unsafe.memory.access=allow -cp classes Guess
seed "$@" 40000 never
plain "$@" 20 asks
warm Guess.length "$@" 20 asks
control "with the offset asked for"

plain "$@" 20 guesses
warm Guess.length "$@" 20 guesses
compare "the offset is taken from another class with the same layout"
finish
