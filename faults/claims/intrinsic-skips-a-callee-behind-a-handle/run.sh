#!/bin/sh
# Shared code skips what an agent has woven into a method that an intrinsic's bytecode calls through a handle or an interface.
# shellcheck disable=SC2317
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
. "$here/../../lib/newer-apis/apis.sh"
compile classes "$here/Probe.java" "$here/Weaver.java"
printf 'Premain-Class: Weaver\nCan-Redefine-Classes: true\n' >manifest
"$bin/jar" cfm probe.jar manifest -C classes . || broken "no jar"
set -- -javaagent:probe.jar -cp probe.jar Probe
seed "$@" 200000 never

plain "$@" 20 never
warm Probe.digest "$@" 20 never
control 'with no weaving'

plain "$@" 20 early
judged Probe.digest 'it has other bytecode' "$@" 20 early
compare "the instance's agent acts early: $(code_of Probe.digest)"
finish
