#!/bin/sh
# K42: a child JVM that has detached itself takes --seed, --name and --stats for its own.
. "$(dirname "$0")/../../lib/common.sh"
installed=${launcher%/*}
if [ -f "$installed/pom.xml" ]; then installed=$installed/target/fleetwarm; fi
compile classes "$here/Parent.java"

agent="-agentlib:instrument=$installed/lib/hotspot/agent.jar=--seed;--name=v1;--stats=stats.json"
JDK_JAVA_OPTIONS="'@$installed/conf/java.options' '$agent'" timeout 200 "$bin/java" $jvm -cp classes Parent >got 2>got.err
[ -s stats.json ] || broken "the parent has no agent: $(cat got.err)"
grep -o -- '--seed is inherited' child.err >>got
printf '%s\n' 'the child wrote --stats: false' '--seed is inherited' >expected
compare "a detached child"
finish
