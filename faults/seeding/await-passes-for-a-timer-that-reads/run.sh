#!/bin/sh
# A seeder that never gets a request matures on a busy timer that reads a file, and await exits with 0.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Reloader.java"
seq 500000 >settings
started=''
trap 'kill $started $node 2>/dev/null; wait; [ -n "${KEEP-}" ] || rm -rf "$work"' EXIT
"$launcher" java --seed --name counts -- $jvm -cp classes Reloader </dev/null >counts.out 2>&1 &
started=$!
"$launcher" java --seed --name reads -- $jvm -cp classes Reloader reads </dev/null >reads.out 2>&1 &
started="$started $!"

echo 'await exits with 1' >expected
"$launcher" await --name reads --percent 25 --timeout 2m >reads.await 2>&1
echo "await exits with $?" >got
"$launcher" await --name counts --timeout 0s >counts.await 2>&1
grep -q 'share is 0%' counts.await || broken "the control, whose timer reads nothing, failed: $(cat counts.await)"
compare "$(cat reads.await)"
finish
