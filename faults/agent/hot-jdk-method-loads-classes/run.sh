#!/bin/sh
# A thread of the agent's makes a method of the JDK hot, and so loads the classes in its descriptor, through other agents' transformers.
# shellcheck disable=SC2034,SC2317
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Quiet.java"
echo 'Premain-Class: Quiet' >manifest
"$bin/jar" cfm quiet.jar manifest -C classes .
jvm="$jvm -agentlib:instrument=quiet.jar -Xlog:class+init,class+load,os+thread:file=classes.log:tid:filecount=0 -cp quiet.jar"
# What takes days with the usual thresholds then comes at once.
jvm="$jvm -XX:CompileThresholdScaling=0.002"
: >expected

census() {
  python3 "$here/../agent-threads-start-jdk-classes/census.py" classes.log >got || broken "no census of $1"
  compare "$1"
}

has_given_up() { grep -q 'the cache is away' got.err; }

seed Quiet 3000000
census "a seeder"
# With ten calls the JVM would ask its own C2, whose code may come first and then stays.
warm Quiet.tally Quiet 3
census "a warm instance"
kill "$node"
wait "$node"
node=''
instance_until has_given_up Quiet 100
census "an instance whose cache is dead"
finish
