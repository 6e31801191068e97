#!/bin/sh
# With a full heap, shared code throws from a place that allocates nothing, if the method with the removed object has no handler.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Shelf.java"
jvm="$jvm -Xmx64m -XX:CompileCommand=quiet -XX:CompileCommand=exclude,Shelf::main -cp classes"
# As for methods that are too large to inline.
jvm="$jvm -XX:CompileCommand=dontinline,Shelf::store -XX:CompileCommand=dontinline,Shelf::enter"
seed Shelf 200000 add room

for call in add enter; do
  plain Shelf 20 $call room
  warm Shelf.$call Shelf 20 $call room
  control "a heap with room"
  plain Shelf 20 $call full
  for try in 1 2 3; do
    warm Shelf.$call Shelf 20 $call full
    cmp -s expected got || break
  done
  compare "$call with a full heap, try $try"
done
finish
