#!/bin/sh
# ZGC unloads classes while the agent's threads run, so a seeder or an instance that reads a dead plugin's crashes.
# shellcheck disable=SC2317
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Churn.java"
compile plugin "$here/Rule.java"
jvm='-XX:+UseZGC -Xmx256m -XX:ActiveProcessorCount=2 -XX:-CreateCoredumpOnCrash -cp classes'
jvm="$jvm -XX:+UnlockDiagnosticVMOptions -XX:+ZVerifyRoots -XX:+ZVerifyObjects"
export FLEETWARM_OPTIONS='--code plugin'
LIMIT=200

several_got_code() { [ "$(grep -c ') Rule.applyAsInt(.*entry point' installs.log)" -ge 5 ]; }

seed Churn 10000
grep -qx '0 wrong answers' seeder.out || broken "the seeder said $(cat seeder.out)"
plain Churn 20
method=Rule.applyAsInt
instance_until several_got_code Churn 20
compare "five plugins or more got cached code for $method, and 60 were unloaded"
finish
