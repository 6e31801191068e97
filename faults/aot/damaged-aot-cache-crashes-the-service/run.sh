#!/bin/sh
# An AOT cache that is damaged anywhere but in its last bytes passes the launcher's check, and the JVM crashes.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/aot.sh"
prepare -jar app1.jar
start 'control: the cache is whole' -jar app1.jar
used_cache
chmod u+w aot/fleetwarm.aot && cp aot/fleetwarm.aot whole
try() {
  plain -jar app1.jar
  timeout 60 "$launcher" java --aot aot -- $jvm -XX:ErrorFile=crash.log -jar app1.jar </dev/null >all 2>got.err
  status=$?
  {
    grep -m1 'fee\|SIG\|Internal Error\|Error occurred' all | cut -c1-40
    echo "exit $status"
  } >got
  compare "$1"
}

head -c 5000000 whole >aot/fleetwarm.aot
try 'control: the cache is cut short'
end_of_control
cp whole aot/fleetwarm.aot
dd if=/dev/zero of=aot/fleetwarm.aot bs=4096 seek=500 count=200 conv=notrunc 2>/dev/null
try 'the cache has a stretch of zeros'
finish
