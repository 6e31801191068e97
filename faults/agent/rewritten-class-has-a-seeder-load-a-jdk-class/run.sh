#!/bin/sh
# A seeder's thread loads a class of the JDK when it compares a rewritten class's method with the original.
# shellcheck disable=SC2034,SC2317
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Patched.java"
echo 'Premain-Class: Patched' >manifest
"$bin/jar" cfm patched.jar manifest -C classes .
jvm="$jvm -agentlib:instrument=patched.jar -Xlog:class+init,class+load,os+thread:file=classes.log:tid:filecount=0 -cp patched.jar"
: >expected

census() {
  seed -Dpatches="$1" Patched
  grep -q "$2" seeder.out || broken "the class was not $2: $(cat seeder.out)"
  has_entry Till.tally || broken "its method was not shared: $(cat entry.txt)"
  python3 "$here/../agent-threads-start-jdk-classes/census.py" classes.log >got || broken "no census"
}

census false "as built"
control "a class as it was built"
census true repaired
compare "a class that an agent has rewritten"
finish
