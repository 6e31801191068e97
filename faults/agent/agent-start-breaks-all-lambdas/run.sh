#!/bin/sh
# The agent's start loads java.lang.invoke through the service's transformer, which uses a lambda, and no lambda ever works again.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Greeter.java"
echo 'Premain-Class: Greeter' >manifest
"$bin/jar" cfm greeter.jar manifest -C classes .

plain -javaagent:greeter.jar=idle -cp greeter.jar Greeter
instance - -javaagent:greeter.jar=idle -cp greeter.jar Greeter
compare "control: the other agent has no transformer"
[ "$wrong" = 0 ] || broken "the control failed: $(cat report)"

plain -javaagent:greeter.jar=weaving -cp greeter.jar Greeter
instance - -javaagent:greeter.jar=weaving -cp greeter.jar Greeter
compare "it has one ($(head -1 got.err))"
finish
