#!/bin/sh
# Shared code keeps the old value of a method handle's own field once native code has overwritten that.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Rate.java"
cc -shared -fPIC -I"$JAVA_HOME/include" -I"$JAVA_HOME/include/linux" -o rate.so "$here/rate.c" 2>cc.log || broken "$(cat cc.log)"
jvm="$jvm --enable-native-access=ALL-UNNAMED -XX:CompileCommand=quiet -XX:CompileCommand=exclude,Rate::both -cp classes"
set -- Rate "$work/rate.so"
seed_public "$@" 200000 never
plain "$@" 140 never
warm Rate.handle "$@" 140 never
control "with the handle left alone"
for way in named reflected; do
  plain "$@" 140 $way-late
  grep -qx 9 expected || broken "plain java does not see the new value: $(cat expected expected.err)"
  warm Rate.handle "$@" 140 $way-late
  compare "the field is $way after 140 calls"
  warm_and_judged Rate.other Rate.handle argI0 "$@" 140 $way-early
  compare "the field is $way at the start"
done
finish
