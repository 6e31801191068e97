#!/bin/sh
# A service with one thread hangs for good: the agent's own class loading runs the service's transformer, which has a lock.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Locked.java"
echo 'Premain-Class: Locked' >manifest
"$bin/jar" cfm locked.jar manifest -C classes .
LIMIT=30
# The hung JVM does not end on SIGTERM either.
timeout() { command timeout -k 3 "$@"; }

plain -javaagent:locked.jar=free -cp locked.jar Locked
instance - -javaagent:locked.jar=free -cp locked.jar Locked
compare "control: the transformer takes no lock"
[ "$wrong" = 0 ] || broken "the control failed: $(cat report)"

plain -javaagent:locked.jar=locking -cp locked.jar Locked
instance - -javaagent:locked.jar=locking -cp locked.jar Locked
compare "it takes a lock (status 137: killed after $LIMIT s and a SIGTERM)"
finish
