#!/bin/sh
# A thread of the agent's that loses a race in one of the JDK's maps starts ThreadLocalRandom.
# shellcheck disable=SC2034,SC2317
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
export_misc=--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED
compile classes "$export_misc" "$here/Raced.java"
echo 'Premain-Class: Raced' >manifest
"$bin/jar" cfm raced.jar manifest -C classes .
jvm="$jvm $export_misc -agentlib:instrument=raced.jar -Xlog:class+init,class+load,os+thread:file=classes.log:tid:filecount=0 -cp raced.jar"
method=Raced.tally

# The node is paused until the maps are marked, so that the agent has most of its work before it.
is_explained() {
  [ -e marked ] && kill -CONT "$node" && has_code && "$launcher" explain --pid "$pid" >explained 2>&1
}

census() {
  title=$1
  shift
  rm -f marked
  kill -STOP "$node"
  instance_until is_explained "$@"
  python3 "$here/../agent-threads-start-jdk-classes/census.py" classes.log >got || broken "no census of $title"
  : >expected
  compare "$title"
}

seed Raced marked 300000000
census "the maps of class names and of method types" Raced marked 100 types
seed -Djava.util.secureRandomSeed=true Raced marked 300000000
census "the map of class names, where ThreadLocalRandom would start Security" \
  -Djava.util.secureRandomSeed=true Raced marked 100
finish
