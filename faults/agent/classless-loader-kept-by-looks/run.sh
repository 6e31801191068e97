#!/bin/sh
# Under G1 the discovery of loaders keeps one alive that has defined no class, if each marking meets a look.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Delegator.java" "$here/../undeployed-plugin-kept-by-looks/Host.java"
jvm="$jvm -Xmx800m -Xms800m -XX:+ExplicitGCInvokesConcurrent -XX:MaxTenuringThreshold=0 -cp classes"
LIMIT=200
seed Delegator 3000000
plain Delegator 100 used
warm Delegator.tally Delegator 100 unused
control "a loader that the VM has never met"

warm Delegator.tally Delegator 100 used
compare "a loader that has passed a request on"
finish
