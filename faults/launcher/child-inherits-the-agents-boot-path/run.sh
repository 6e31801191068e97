#!/bin/sh
# A child that copies its parent's JVM options gets the agent on its boot path, which spoils its archive of classes and hides its manifest.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Parent.java"
echo 'Implementation-Version: 1.4.2' >manifest
"$bin/jar" cfm service.jar manifest -C classes .
plain -XX:ArchiveClassesAtExit=worker.jsa -cp service.jar Parent worker
[ -s worker.jsa ] || broken "no archive: $(cat expected expected.err)"

both() {
  plain -cp service.jar Parent "$@"
  instance - -cp service.jar Parent "$@"
}

both -Dworker=1
cmp -s expected got || broken "the control differs: $(cat got got.err)"
compare "control: a worker with one more property"
both -XX:SharedArchiveFile=worker.jsa
compare "a worker with an archive of classes"
both -Xbootclasspath/a:absent.jar
compare "a worker with a boot path"
finish
