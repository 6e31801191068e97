#!/bin/sh
# Under G1 an undeployed plugin stays loaded for as long as code goes in for another one.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
kept=$here/../undeployed-plugin-kept-by-looks
compile classes "$here/Redeployer.java" "$kept/Host.java"
sed 's/Price/Rule/' "$kept/Price.java" >Rule.java
compile plugin "$kept/Price.java" Rule.java
jvm="$jvm -Xmx800m -Xms800m -XX:+ExplicitGCInvokesConcurrent -XX:MaxTenuringThreshold=0 -cp classes"
LIMIT=200
export FLEETWARM_OPTIONS='--code plugin'
seed Redeployer 30000000
plain Redeployer 20 replacing
warm Price.applyAsInt Redeployer 20 idle
control "in which no other plugin is replaced"

warm Price.applyAsInt Redeployer 20 replacing
compare "another plugin is replaced, and got code $(grep -c 'Rule.applyAsInt.*entry point' installs.log) times"
finish
