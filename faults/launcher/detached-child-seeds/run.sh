#!/bin/sh
# K42: a child JVM that has detached itself takes --seed, --name and --stats for its own.
. "$(dirname "$0")/../../lib/common.sh"
installed=${launcher%/*}
if [ -f "$installed/pom.xml" ]; then installed=$installed/target/fleetwarm; fi
compile classes "$here/Parent.java"

LD_PRELOAD=$installed/lib/libfleetwarm.so FLEETWARM_OPTIONS='--seed --name v1 --stats stats.json' \
  timeout 200 "$bin/java" $jvm -cp classes Parent >got 2>got.err
[ -s stats.json ] || broken "the parent has no agent: $(cat got.err)"
cat child.err >>got
echo 'the child wrote --stats: false' >expected
compare "a detached child"
finish
