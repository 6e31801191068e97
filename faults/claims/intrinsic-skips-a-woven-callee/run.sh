#!/bin/sh
# An intrinsic stands for all that its method calls, so shared code skips what an agent has woven into such a callee.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
. "$here/../../lib/newer-apis/apis.sh"
compile classes "$here/Audit.java"
printf 'Premain-Class: Audit\nCan-Redefine-Classes: true\n' >manifest
"$bin/jar" cfm audit.jar manifest -C classes . || broken "no jar"
set -- -javaagent:audit.jar -cp audit.jar Audit

named='--name unwoven'
seed "$@" 200000 never
for when in never late; do
  plain "$@" 20 $when
  warm Audit.room "$@" 20 $when
  [ $when = late ] || control 'with no weaving'
  compare "the instance's agent acts $when"
done
plain "$@" 20 early
grep -q 'room for 78' expected || broken "the agent did nothing: $(cat expected expected.err)"
judged Audit.room 'it has other bytecode' "$@" 20 early
compare "the instance's agent acts early: $(code_of Audit.room)"

named='--name woven'
seed "$@" 200000 early
warm Audit.room "$@" 20 early
compare "the seeder's agent acts too"
finish
