#!/bin/sh
# With inherited options, a probe that cannot seed keeps await from passing.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/seeding.sh"
compile classes "$here/../../lib/clients/Stepped.java" "$here/../../lib/clients/Hot.java"
# shellcheck disable=SC2089
FLEETWARM_OPTIONS="--seed --name case --program Stepped,serve --while '$(until_file sent)'"
# shellcheck disable=SC2090
export FLEETWARM_OPTIONS
"$launcher" java -- $jvm -cp classes Stepped serve </dev/null >case.log 2>&1 &
seeder=$! started=$!
until_said case 'waits for .*: [1-9]'
: >sent
until_said case 'is seeded'
"$launcher" java -- -XX:TieredStopAtLevel=1 -cp classes Hot 1 </dev/null >probe.log 2>&1 || broken "$(cat probe.log)"
sleep 5
gate "after the probe" 0 'is seeded' --name case --timeout 10s
finish
