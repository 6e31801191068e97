#!/bin/sh
# The opcodes of a generated or woven method are published, if its names and literals are the build's.
# shellcheck disable=SC2016
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/newer-apis/apis.sh"
. "$here/../../lib/small/secrets.sh"
compile classes "$here/Rules.java"
export RULE='*^**^'
seed -cp classes Rules Secret
control Rules.apply 'applyAsInt.* has the bytecode' "a class whose name is not the build's"

for class in 'Rules$1' Woven; do
  seed -cp classes Rules "$class"
  shown "$class.applyAsInt" '^routine'
  compare "the method of $class"
  shown Rules.apply 'applyAsInt.* has the bytecode'
  compare "its caller"
  published Rules.apply
done

# The operator may say that the rule is no secret.
export FLEETWARM_OPTIONS='--public Woven'
seed -cp classes Rules Woven
published Woven.applyAsInt
finish
