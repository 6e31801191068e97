#!/bin/sh
# With inherited options and no --program, a --while command that sends no traffic vouches for a build step that still runs.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/seeding.sh"
compile classes "$here/../../lib/clients/Stepped.java"
# shellcheck disable=SC2089
FLEETWARM_OPTIONS="--seed --name case --while '$(until_file later)'"
# shellcheck disable=SC2090
export FLEETWARM_OPTIONS
"$launcher" java -- $jvm -cp classes Stepped serve </dev/null >case.log 2>&1 &
seeder=$! started=$!
until_said case 'seeder of'
: >later
until "$launcher" status | grep -q 100%; do
  kill -0 $seeder || broken "$(cat case.log)"
  sleep 0.2
done
gate "the command has ended, and the service has not started" 1 'add --program' --name case --timeout 60s
finish
