#!/bin/sh
# A final of a record or a lambda, or a static of the JDK's, keeps its old value in shared code once Unsafe has overwritten it.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
export=--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED
compile classes "$export" "$here/Prices.java"
set -- "$export" -cp classes Prices
seed "$@" 40000 none
plain "$@" 20 none
warm Prices.ofJdk "$@" 20 none
control "with all finals left alone"

for final in ofRecord ofLambda ofJdk; do
  plain "$@" 20 $final
  warm Prices.$final "$@" 20 $final
  compare "$final, overwritten after 20 calls"
done
finish
