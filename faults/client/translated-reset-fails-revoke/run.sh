#!/bin/sh
# A node whose locale translates the system's errors misses the end of an instance that it is writing to, so revoke fails for an hour.
unshare -rn true || exit 2 # Its small buffers hold only in a network namespace of its own.
PYTHONPATH=$(dirname "$0")/../../lib/engines exec unshare -rn python3 -B -u "$(dirname "$0")/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
