#!/bin/sh
# C1 compiles a call whose class has failed to resolve as if it had not, so an instance must not ask C1 sooner than plain java does.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
export FLEETWARM_OPTIONS='--plugin-path plugin'
compile classes "$here/../failed-resolution-is-forgotten/Late.java"
compile plugin "$here/Prices.java"
set -- -cp classes Late plugin
plain -Xbatch -XX:Tier0InvokeNotifyFreqLog=0 -XX:Tier3InvocationThreshold=10 "$@" 20 once
grep -q discounted expected || broken "plain java does not show it with an early C1"

seed "$@" 200000 never
plain "$@" 20 once
warm Prices.apply "$@" 20 once
compare "the call comes seconds after the failure"
finish
