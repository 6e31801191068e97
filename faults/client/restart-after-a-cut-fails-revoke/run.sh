#!/bin/sh
# An instance moves to another node after a cut, and ends there. Once that node restarts, revoke counts it as silent for an hour.
unshare -rn true || exit 2 # Its links are in network namespaces of its own.
PYTHONPATH=$(dirname "$0")/../../lib/engines exec unshare -rn python3 -B -u "$(dirname "$0")/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
