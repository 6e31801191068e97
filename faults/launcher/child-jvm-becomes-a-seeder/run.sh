#!/bin/sh
# A child inherits its parent's variables, with --seed and the deploy's name.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Service.java"
compile helper "$here/Helper.java"
plain -cp classes Service
echo "await fails" >>expected
home=${launcher%/*}
[ -d "$home/lib" ] || home=$home/target/fleetwarm
LD_PRELOAD=$home/lib/libfleetwarm.so FLEETWARM_OPTIONS='--seed --batch --program * --name v1' "$bin/java" -cp classes Service >got
echo "exit $?" >>got
if "$launcher" await --name v1 --timeout 2s; then echo "await passes"; else echo "await fails"; fi | tail -1 >>got
compare "a seeder that starts a helper JVM"
finish
