#!/bin/sh
# An agent that is attached to a running service, and weaves only at loading, misses the JDK's classes that ours has loaded.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/../later-agent-misses-jdk-classes/Tracer.java"
printf 'Premain-Class: Tracer\nAgent-Class: Tracer\n' >manifest
"$bin/jar" cfm tracer.jar manifest -C classes .
jvm="$jvm -Djdk.attach.allowAttachSelf -XX:+EnableDynamicAgentLoading -cp tracer.jar"

plain -javaagent:tracer.jar Tracer 100
instance - -javaagent:tracer.jar Tracer 100
control "in which it is on the command line"

plain Tracer 100 tracer.jar
grep -q true expected || broken "plain java gave $(cat expected expected.err)"
instance - Tracer 100 tracer.jar
compare "it is attached"
finish
