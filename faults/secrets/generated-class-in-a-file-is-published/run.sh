#!/bin/sh
# The literals of a generated class are published once it lies in a jar, or in a folder that outlives a restart.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/small/secrets.sh"
compile classes "$here/Rules.java"
export TOKEN=made-up-token-Zq8Xw FLEETWARM_OPTIONS='--not-code generated'
seed -cp classes Rules Loose folder
control Loose.test 'made-up-.*" is there' "this process wrote the class to a folder"
seed -cp classes Rules Loose folder
shown Loose.test 'made-up-.*" is there'
compare "the same seeder after a restart"
seed -cp classes Rules Packed jar
shown Packed.test 'made-up-.*" is there'
compare "this process wrote the class to a jar"

# The operator may say that the folder is part of the build.
unset FLEETWARM_OPTIONS
try_to_seed -cp classes Rules Loose folder
grep -q 'add --code .*/generated/Loose,' seeder.out || broken "the seeder does not say what it lacks: $(cat seeder.out)"
export FLEETWARM_OPTIONS='--code generated/Loose'
seed -cp classes Rules Loose folder
shown Loose.test 'made-up-.*" is there'
grep -q made-up got || broken "the class does not travel with --code: $(cat entry.txt)"
finish
