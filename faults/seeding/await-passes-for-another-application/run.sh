#!/bin/sh
# Two applications in one container have one fingerprint, so seeding the first counts for the second.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/seeding.sh"
export FLEETWARM_OPTIONS='--plugin-path .'
compile classes "$here/Container.java"
compile busy "$here/Busy.java"
compile idle "$here/Idle.java"
seed_batch -cp classes Container busy Busy
"$launcher" java --seed --batch --name other -- $jvm -cp classes Container idle Idle >other.out 2>&1 &
echo "await fails" >expected
if "$launcher" await --name other --timeout 4s >/dev/null 2>&1; then echo "await passes"; else echo "await fails"; fi >got
wait $!
compare "a second application, which has had no traffic"
finish
