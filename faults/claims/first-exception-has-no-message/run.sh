#!/bin/sh
# A fresh instance's first NullPointerException has no message and no trace, if its seeder met many.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Lookup.java"
plain -cp classes Lookup 20 0
instance - -cp classes Lookup 20 0
cmp -s expected got || broken "it differs with an empty cache"
seed_public -cp classes Lookup 400000 10
warm Lookup.size -cp classes Lookup 20 0
compare "the first bad requests of an instance"
finish
