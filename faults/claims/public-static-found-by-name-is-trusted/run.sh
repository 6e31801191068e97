#!/bin/sh
# A static that --public names keeps its old value in shared code, if the JDK's internal Unsafe has found it by its name.
# shellcheck disable=SC2317
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
export=--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED
compile classes "$export" "$here/Limits.java"
set -- "$export" -cp classes Limits
seed_public "$@" 40000 never

# The service asks for an object's field once it has cached code, which must turn no code away.
is_warm() {
  method=Limits.limit
  has_code && : >go
  method=Limits.later
  has_code
}

for mode in never raise; do
  : >go
  plain "$@" 20 $mode
  rm go
  instance_until is_warm "$@" 20 $mode
  [ $mode = raise ] || control "with the limit left alone"
done
compare "a limit that is found by its name, and raised after 20 calls"
finish
