#!/bin/sh
# A hook that discards only the code which relies on a class misses code that has inlined the reliance from another class.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
export FLEETWARM_OPTIONS='--plugin-path plugin'
export=--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED
compile classes "$export" "$here/Limits.java" "$here/Prices.java" "$here/../failed-resolution-is-forgotten/Late.java"
mkdir plugin
mv classes/Prices.class classes/Coupons.class classes/Discount.class plugin/

set -- "$export" -XX:CompileCommand=quiet -XX:CompileCommand=dontinline,Limits::call -cp classes Limits
seed_public "$@" 200000 never
plain "$@" 20 raise
warm Limits.check "$@" 20 raise
compare "a static is overwritten under a running frame"

set -- -XX:+UseCondCardMark -cp classes Late plugin
seed_public "$@" 200000 never
plain "$@" 20 once
warm Prices.apply "$@" 20 once
compare "an inlined instruction fails to resolve its class"
finish
