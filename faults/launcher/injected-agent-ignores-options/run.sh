#!/bin/sh
# An agent that comes through JDK_JAVA_OPTIONS ignores FLEETWARM_OPTIONS in silence, so deploy/service.yaml's seeders seed nothing.
export FLEETWARM_AWAIT_LATEST=true
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/service.sh"
service Main
installed=${launcher%/*}
if [ -f "$installed/pom.xml" ]; then installed=$installed/target/fleetwarm; fi
agent="@$installed/conf/java.options @$installed/conf/seeder.options -agentlib:instrument=$installed/lib/hotspot/agent.jar"
JDK_JAVA_OPTIONS="$agent=--seed;--batch;--program=Main.jar;--name=control" "$bin/java" $jvm -jar Main.jar </dev/null >out 2>&1
"$launcher" await --name control --timeout 2s >/dev/null || broken "the control failed"
service Main 2
FLEETWARM_OPTIONS='--seed --batch --program Main.jar --name v42' JDK_JAVA_OPTIONS=$agent "$bin/java" $jvm -jar Main.jar </dev/null >out 2>&1
echo "expected: v42 is seeded, or a line says that FLEETWARM_OPTIONS is ignored"
printf 'got:      '
"$launcher" await --name v42 --timeout 2s 2>&1 || grep FLEETWARM_OPTIONS out || exit 1
