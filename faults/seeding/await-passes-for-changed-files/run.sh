#!/bin/sh
# A seeder whose files change as it starts seeds a build that no instance has, and await exits with 0.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
write_service classes 1

# seed_and_await NAME
seed_and_await() {
  "$launcher" java --seed --batch --name "$1" -- $jvm -cp classes Main </dev/null >seeder.out 2>&1 || broken "$(cat seeder.out)"
  "$launcher" await --name "$1" --timeout 60s >await.out 2>&1
}

seed_and_await calm
! grep -q 'cannot seed' await.out seeder.out || broken "the control failed: $(cat await.out seeder.out)"
echo "control:  $(tail -1 await.out)"

# As a deploy does that is still copying.
(until [ -e over ] || [ ! -d "$work" ]; do touch classes/Pricing.class; done) &
copying=$!
seed_and_await changed && wrong=1
: >over
wait $copying
echo "expected: await fails, and says that the files changed"
echo "got:      $(tail -1 await.out)"
grep -q 'cannot seed: .*files changed' await.out || wrong=1
exit "$wrong"
