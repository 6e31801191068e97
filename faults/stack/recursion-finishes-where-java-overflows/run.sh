#!/bin/sh
# A warm instance finishes a recursion that overflows under plain java, cold or hot.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Chain.java"
seed -cp classes Chain 1000000 20

beside_plain() {
  plain -cp classes Chain "$1" "$2"
  warm Chain.total -cp classes Chain "$1" "$2"
}

beside_plain 0 2000
control "a short list"
beside_plain 1000000 65000
compare "a hot recursion on a doubled stack"
. "$here/../../lib/usual-stacks.sh"
beside_plain 0 30000
compare "a cold recursion on a usual stack"
finish
