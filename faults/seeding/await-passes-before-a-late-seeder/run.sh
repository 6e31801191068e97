#!/bin/sh
# Under a name that is used again, await answers for the run before, if the new seeder starts late.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/seeding.sh"
compile classes "$here/../../lib/clients/Stepped.java"
start_seeder case --batch --run 1 -- $jvm -cp classes Stepped build
wait $seeder
gate "control: the first run" 0 'is seeded' --name case --run 1 --timeout 0s
gate "the second run has not started" 1 'no seeder' --name case --run 2 --timeout 15s

start_seeder case --while "$(until_file sent)" --run 2 -- $jvm -XX:MaxInlineLevel=14 -cp classes Stepped serve
export FLEETWARM_RUN=2
until_said case 'waits for .*: [1-9]'
gate "it has had no traffic" 1 'waits for' --name case --run 2 --timeout 0s
: >sent
gate "it has" 0 'is seeded.*--while' --name case --run 2 --timeout 5m
finish
