#!/bin/sh
# The agent's start loads java.lang.invoke through the transformer of an agent in JAVA_TOOL_OPTIONS, which uses a lambda, and no lambda ever works again.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/../agent-start-breaks-all-lambdas/Greeter.java"
echo 'Premain-Class: Greeter' >manifest
"$bin/jar" cfm greeter.jar manifest -C classes .

both() {
  export JAVA_TOOL_OPTIONS="-javaagent:greeter.jar=$1"
  plain -cp greeter.jar Greeter
  instance - -cp greeter.jar Greeter
  unset JAVA_TOOL_OPTIONS
  # Only whether the lambda works counts here.
  sed -i '/^classes that/d' expected got
}

both idle
compare "control: the other agent has no transformer"
[ "$wrong" = 0 ] || broken "the control failed: $(cat report)"
both weaving
compare "it has one"
head -8 got.err >>report
finish
