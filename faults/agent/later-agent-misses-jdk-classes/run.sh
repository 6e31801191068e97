#!/bin/sh
# An agent that is named after ours, and weaves only at loading, misses the JDK's classes that ours has loaded.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Tracer.java"
echo 'Premain-Class: Tracer' >manifest
"$bin/jar" cfm tracer.jar manifest -C classes .
seed -javaagent:tracer.jar -cp tracer.jar Tracer 3000000
plain -javaagent:tracer.jar -cp tracer.jar Tracer 100
grep -q 'true.*true' expected || broken "plain java gave $(cat expected)"

export JAVA_TOOL_OPTIONS=-javaagent:tracer.jar
warm Tracer.tally -cp tracer.jar Tracer 100
control "in which the other agent comes first"
unset JAVA_TOOL_OPTIONS

warm Tracer.tally -javaagent:tracer.jar -cp tracer.jar Tracer 100
compare "the other agent is on the command line"
finish
