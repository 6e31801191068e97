#!/bin/sh
# A benchmark, not a test: how much later a first answer comes on one core, with a cache that is dead, silent or dies in the pack.
# Usage: run.sh LAUNCHER [ROUNDS]. It needs a quiet machine with 8 cores.
. "$(dirname "$0")/../common.sh"
compile guest --release 17 "$here/Service.java"
compile web -cp guest "$here/Web.java" "$here/Service.java"
jvm='-XX:+UseSerialGC -Xmx512m'
seed -cp web Web 50000
yes 1000,2000 | head -300000 | "$launcher" replay --seed -cp guest Service >/dev/null || broken "the guest was not seeded"
python3 "$here/measure.py" "$launcher" "$bin/java" "$port" "${2:-200}"
