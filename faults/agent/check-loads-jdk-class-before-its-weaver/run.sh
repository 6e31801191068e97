#!/bin/sh
# To check a claim the agent loads a class of java.base, so a weaver that the service adds later never sees it.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Late.java"
echo 'Premain-Class: Late' >manifest
"$bin/jar" cfm late.jar manifest -C classes .
seed -javaagent:late.jar -cp late.jar Late busy

plain -javaagent:late.jar -cp late.jar Late none
instance - -javaagent:late.jar -cp late.jar Late none
compare "control: the method whose entry names the class is not called"
[ "$wrong" = 0 ] || broken "the control failed: $(cat report)"

plain -javaagent:late.jar -cp late.jar Late calls
instance - -javaagent:late.jar -cp late.jar Late calls
compare "it is called, with other arguments than in the seeder"

plain -javaagent:late.jar -cp late.jar Late stacks
instance Late.size -javaagent:late.jar -cp late.jar Late stacks
has_code || broken "no cached code ran"
compare "once the service has loaded the class, the code goes in"

seed -cp late.jar Late busy
plain -cp late.jar Late calls
warm Late.size -cp late.jar Late calls
compare "with no other agent, the check loads the class, and the code goes in"
finish
