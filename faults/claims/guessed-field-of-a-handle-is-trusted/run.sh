#!/bin/sh
# Shared code keeps the old value of a method handle's own field once Unsafe has overwritten that at a guessed offset.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/../field-of-a-handle-is-found-otherwise/Rate.java"
jvm="$jvm --add-opens=java.base/java.lang.invoke=ALL-UNNAMED -Dsun.misc.unsafe.memory.access=allow"
jvm="$jvm -XX:CompileCommand=quiet -XX:CompileCommand=exclude,Rate::both -cp classes"
seed_public Rate 200000 never
plain Rate 140 never
warm Rate.handle Rate 140 never
control "with the handle left alone"
plain Rate 140 guessed
warm Rate.handle Rate 140 guessed
compare "a bound argument is found by its value, and overwritten after 140 calls"
finish
