#!/bin/sh
# A folded static keeps its old value in shared code if compiled code overwrites it at an offset for which the service has not asked.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/../guessed-static-keeps-its-old-value/Guess.java"
set -- -Dsun.misc.unsafe.memory.access=allow -cp classes Guess
seed "$@" 40000 never
plain "$@" 20 guesses
warm Guess.length "$@" 20 guesses
control "with a store by the interpreter"

plain "$@" 20 practises
warm Guess.length "$@" 20 practises
compare "the store has run often enough to be compiled"
finish
