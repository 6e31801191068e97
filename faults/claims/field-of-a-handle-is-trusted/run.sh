#!/bin/sh
# Shared code keeps the old value of a method handle's own field once Unsafe has overwritten that.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/../contents-of-public-objects-are-trusted/Tariff.java"
jvm="$jvm -Dsun.misc.unsafe.memory.access=allow -XX:CompileCommand=quiet -XX:CompileCommand=exclude,Tariff::all -cp classes"
seed_public Tariff 200000 never
plain Tariff 140 never
warm Tariff.handle Tariff 140 never
control "with the handle left alone"
plain Tariff 140 handle
warm Tariff.handle Tariff 140 handle
compare "a bound argument is overwritten after 140 calls"
finish
