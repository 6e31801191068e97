#!/bin/sh
# A service with one thread hangs for good: a check loads a JDK class through the service's transformer, which has a lock.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Weaver.java"
echo 'Premain-Class: Weaver' >manifest
"$bin/jar" cfm weaver.jar manifest -C classes .
seed -javaagent:weaver.jar=free -cp weaver.jar Weaver 10000000
LIMIT=15
# The hung JVM does not end on SIGTERM either.
timeout() { command timeout -k 3 "$@"; }

plain -javaagent:weaver.jar=free -cp weaver.jar Weaver 20
instance Weaver.boot -javaagent:weaver.jar=free -cp weaver.jar Weaver 20
compare "control: the transformer takes no lock"
[ "$wrong" = 0 ] || broken "the control failed: $(cat report)"

plain -javaagent:weaver.jar=locking -cp weaver.jar Weaver 20
instance Weaver.boot -javaagent:weaver.jar=locking -cp weaver.jar Weaver 20
compare "it takes a lock (status 137: killed after $LIMIT s and a SIGTERM)"
finish
