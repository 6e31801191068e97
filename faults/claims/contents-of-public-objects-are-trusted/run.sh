#!/bin/sh
# Shared code keeps what a lambda, a list, a box or a text held, if --public names its static and Unsafe overwrites it.
# shellcheck disable=SC2317
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Tariff.java"
jvm="$jvm -Dsun.misc.unsafe.memory.access=allow -XX:CompileCommand=quiet -XX:CompileCommand=exclude,Tariff::all -cp classes"

all_have_code() {
  for name in lambda list box text; do
    method=Tariff.$name
    has_code || return
  done
}

seed_public Tariff 200000 never
plain Tariff 20 objects
instance_until all_have_code Tariff 20 objects
compare "they are overwritten after 20 calls"
finish
