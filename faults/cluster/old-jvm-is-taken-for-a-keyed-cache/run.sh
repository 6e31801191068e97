#!/bin/sh
# After a retire, revoke takes each stock JVM of 5a990681 for a KeyedCache, and fails though all have dropped the code.
PYTHONPATH=$(dirname "$0")/../../lib/operator exec python3 -B -u "$(dirname "$0")/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
