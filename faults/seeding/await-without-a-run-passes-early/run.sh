#!/bin/sh
# Under a name that is used again, await without --run passes for the old build if the new seeder has yet to start.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/seeding.sh"
unset FLEETWARM_RUN
compile classes "$here/../../lib/clients/Stepped.java"
seed_batch -cp classes Stepped build
gate "control: the next deploy has a --run" 1 'no seeder' --name case --run 2 --timeout 0s
[ $wrong = 0 ] || broken "the control failed: $(cat report)"
gate "it has none, and its seeder is late" 2 'same new --run' --name case --timeout 15s
finish
