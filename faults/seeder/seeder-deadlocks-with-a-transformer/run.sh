#!/bin/sh
# A seeder with one thread hangs for good: its reader and publisher threads still run the service's transformer, which has a lock.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Locked.java"
echo 'Premain-Class: Locked' >manifest
"$bin/jar" cfm locked.jar manifest -C classes .
LIMIT=25

# The hung JVM does not end on SIGTERM.
seeder() {
  timeout -k 3 "$LIMIT" "$launcher" java --seed --name case -- $jvm "$@" </dev/null >got 2>got.err
  echo "exit $?" >>got
}

plain -javaagent:locked.jar=free -cp locked.jar Locked
seeder -javaagent:locked.jar=free -cp locked.jar Locked
compare "control: the transformer takes no lock"
[ "$wrong" = 0 ] || broken "the control failed: $(cat report)"

plain -javaagent:locked.jar=locking -cp locked.jar Locked
seeder -javaagent:locked.jar=locking -cp locked.jar Locked
compare "it takes a lock (status 137: killed after $LIMIT s and a SIGTERM)"
finish
