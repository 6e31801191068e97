#!/bin/sh
# A static final that the service overwrites while it boots keeps its old value in shared code.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Limits.java"
gcc -shared -fPIC -I"$JAVA_HOME/include" -I"$JAVA_HOME/include/linux" -o raise.so "$here/raise.c" || broken "gcc failed"
set -- -Dsun.misc.unsafe.memory.access=allow --enable-native-access=ALL-UNNAMED -cp classes Limits "$PWD/raise.so"
seed_public "$@" 40000 never
plain "$@" 20 never
warm Library.allows "$@" 20 never
control "with the limit left alone"

for way in unsafe name field; do
  plain "$@" 20 $way
  warm Library.allows "$@" 20 $way
  compare "a limit that is raised after 20 calls, by $way"
done
plain "$@" 20 early
judged Library.allows Library.MOST "$@" 20 early
compare "a limit that is found before the first call, and raised after 20"
finish
