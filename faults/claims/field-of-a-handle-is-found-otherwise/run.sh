#!/bin/sh
# Shared code keeps a handle's field that reflection overwrites, or whose offset was asked for before the code came.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Rate.java"
jvm="$jvm --add-opens=java.base/java.lang.invoke=ALL-UNNAMED -Dsun.misc.unsafe.memory.access=allow"
jvm="$jvm -XX:CompileCommand=quiet -XX:CompileCommand=exclude,Rate::both -cp classes"
seed_public Rate 200000 never
plain Rate 140 never
warm Rate.handle Rate 140 never
control "with the handle left alone"
plain Rate 140 opened-late
warm Rate.handle Rate 140 opened-late
compare "reflection sets it after 140 calls"
for way in asked-early opened-early; do
  plain Rate 140 "$way"
  warm_and_judged Rate.other Rate.handle argI0 Rate 140 "$way"
  compare "the field is $way"
done
finish
