#!/bin/sh
# An intrinsic stands for all that its method calls, so shared code skips what an agent has woven into such a callee.
# shellcheck disable=SC2317
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
. "$here/../../lib/newer-apis/apis.sh"
compile classes "$here/Audit.java"
printf 'Premain-Class: Audit\nCan-Redefine-Classes: true\n' >manifest
"$bin/jar" cfm audit.jar manifest -C classes . || broken "no jar"
set -- -javaagent:audit.jar -cp audit.jar Audit

all_have_code() {
  for method in Audit.room Audit.label Audit.side; do has_code || return; done
}
both_are_judged() {
  words='it has other bytecode'
  for method in Audit.room Audit.label; do is_judged || return; done
}

named='--name unwoven'
seed "$@" 200000 never
for when in never late; do
  plain "$@" 20 $when
  instance_until all_have_code "$@" 20 $when
  [ $when = late ] || control 'with no weaving'
  compare "the instance's agent acts $when"
done
plain "$@" 20 early
grep -q '78 elements, room for 78, side 9' expected || broken "plain java differs: $(cat expected expected.err)"
instance_until both_are_judged "$@" 20 early
compare "the instance's agent acts early: $(code_of Audit.room)"

# It may inline the woven methods.
named='--name woven'
seed_public "$@" 200000 early
instance_until all_have_code "$@" 20 early
compare "the seeder's agent acts too"
finish
