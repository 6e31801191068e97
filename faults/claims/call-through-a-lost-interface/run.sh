#!/bin/sh
# Seeder and instance have one build, in which a class has lost an interface. Shared code makes the call that must throw.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Caller.java"
compile classes -cp classes "$here/later/Box.java"
plain -cp classes Caller 20
instance - -cp classes Caller 20
cmp -s expected got || broken "it differs with an empty cache"
seed -cp classes Caller 200000
warm Caller.size -cp classes Caller 20
compare "the 21st call"
finish
