#!/bin/sh
# A folded static keeps its old value if it is hit by a store that C1 or C2 compiled for other objects, before or after the cache answered.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
exports=--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED
compile classes $exports "$here/Shapes.java"
set -- $exports -Dsun.misc.unsafe.memory.access=allow -cp classes Shapes
seed "$@" 40000 0

server=$(cat "/proc/$node/task/"*/children | tr -d ' ')
# shellcheck disable=SC2317
all_have_code() {
  if grep -qs practised got; then kill -CONT "$server"; fi
  for holder in A B C D E F; do
    method="Shapes\$$holder.length"
    has_code || return
  done
}

plain "$@" 20 0 0
for calls in 4000 1000000; do
  instance_until all_have_code -Xbatch "$@" 20 0 $calls
  compare "each store has had $calls calls since the cache answered"
  : >got
  kill -STOP "$server"
  instance_until all_have_code -Xbatch "$@" 20 $calls 0
  compare "each store had $calls calls before the cache answered"
done
finish
