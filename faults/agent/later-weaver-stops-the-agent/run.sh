#!/bin/sh
# An agent that is named after ours weaves four of our classes, so the instance runs as plain java and stays cold.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/newer-apis/apis.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Calls.java" "$here/Tally.java"
echo 'Premain-Class: Calls' >manifest
"$bin/jar" cfm calls.jar manifest -C classes .
seed -javaagent:calls.jar=fleetwarm/ -cp calls.jar Tally 3000000
plain -javaagent:calls.jar=fleetwarm/ -cp calls.jar Tally 20
warm Tally.tally -javaagent:calls.jar=fleetwarm/ -cp calls.jar Tally 20
control "with a weaver that is told to spare fleetwarm's classes"

plain -javaagent:calls.jar -cp calls.jar Tally 20
echo "Tally.tally had cached code" >>expected
instance Tally.tally -javaagent:calls.jar -cp calls.jar Tally 20 >outcome
cat outcome >>got
grep 'running as plain' got.err >>got
compare "a weaver of all classes outside the JDK"
finish
