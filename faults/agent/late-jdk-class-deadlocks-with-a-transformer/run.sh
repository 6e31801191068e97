#!/bin/sh
# To explain, or for a reader's key, the agent loads JDK classes on its own threads, and deadlocks with a transformer that has a lock.
# shellcheck disable=SC2034,SC2317
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Weaver.java"
echo 'Premain-Class: Weaver' >manifest
"$bin/jar" cfm weaver.jar manifest -C classes .
"$launcher" keygen --reader reader.key >keygen.out 2>&1 || broken "$(cat keygen.out)"
seed -Dcalls=3000000 -javaagent:weaver.jar=free -cp weaver.jar Weaver
method=Weaver.hash LIMIT=10

is_stuck() { grep -q "agent's thread" got; }
is_warm() { is_stuck || has_code; }
is_explained() { is_stuck || { has_code && timeout 5 "$launcher" explain --pid "$pid" >explained 2>&1; }; }

plain -javaagent:weaver.jar=locking -cp weaver.jar Weaver
instance_until is_explained -javaagent:weaver.jar=free -cp weaver.jar Weaver
control "whose transformer takes no lock"

instance_until is_explained -javaagent:weaver.jar=locking -cp weaver.jar Weaver
compare "an instance that is asked to explain (status 137: it hung)"

FLEETWARM_KEY_FILE=$work/reader.key
: >got
instance_until is_warm -javaagent:weaver.jar=locking -cp weaver.jar Weaver
compare "one with a reader's key"
finish
