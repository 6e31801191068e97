#!/bin/sh
# OpenTelemetry's premain runs without shared code. Or ours starts ahead of an agent that only resembles that one, and may miss classes.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
agent=io.opentelemetry.javaagent.OpenTelemetryAgent
compile classes "$here/OpenTelemetryAgent.java"
echo "Premain-Class: $agent" >manifest
"$bin/jar" cfm fork.jar manifest -C classes .
echo 'Implementation-Vendor: OpenTelemetry' >>manifest
"$bin/jar" cfm otel.jar manifest -C classes .
mkdir classes/extensions
"$bin/jar" cfm extended.jar manifest -C classes .
mkdir extensions
: >extensions/x
cp otel.jar updated.jar
"$bin/jar" uf updated.jar extensions/x
seed -javaagent:otel.jar -cp otel.jar $agent 3000000

# This premain ends only once it has cached code.
plain -javaagent:otel.jar -Dcalls=100 -cp otel.jar $agent
warm $agent.tally -javaagent:otel.jar -Dcalls=100 -cp otel.jar $agent
compare "OpenTelemetry's own agent"

for options in -javaagent:fork.jar -javaagent:extended.jar -javaagent:updated.jar -javaagent:otel.jar=otel.javaagent.extensions=x.jar \
  '-javaagent:otel.jar -Dotel.javaagent.extensions=x.jar'; do
  plain $options -cp otel.jar $agent 100
  grep -q 'woven: true' expected || broken "plain java gave $(cat expected)"
  warm $agent.tally $options -cp otel.jar $agent 100
  compare "$options"
done
finish
