#!/bin/sh
# On one core, a cache that dies in the pack delays the slowest starts by more than 200 ms.
# It counts CPU time, which on one core is the delay, so that other work on the machine matters less.
. "$(dirname "$0")/../../lib/common.sh"
compile web "$here/../../lib/start-delay/Web.java" "$here/../../lib/start-delay/Service.java"
jvm='-XX:+UseSerialGC -Xmx512m'
seed -cp web Web 5000
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$here/../../lib/start-delay" python3 "$here/case.py" "$launcher" "$bin/java" "$port" 8
