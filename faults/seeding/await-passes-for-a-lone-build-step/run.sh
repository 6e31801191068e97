#!/bin/sh
# await passes for a build step that works and exits with 0, though the server after it fails in its first line.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/seeding.sh"
compile classes "$here/../../lib/clients/Stepped.java"
fail_and_ask() {
  "$launcher" java --seed --batch --name case -- $jvm -cp classes Stepped fail </dev/null >server.out 2>&1
  grep -q 'no database' server.out || broken "$(cat server.out)"
  "$launcher" await --name case --timeout 0s >await.out 2>&1
  echo "await exits with $?" >got
}
echo 'await exits with 1' >expected
fail_and_ask
cmp -s expected got || broken "the control failed: $(cat await.out)"
compare "control: no build step"
seed_batch -cp classes Stepped build
fail_and_ask
compare "after a build step"
finish
