#!/bin/sh
# When a cut heals while an instance is frozen, the node takes its kernel's reset for its end, and revoke exits with 0 while it keeps the code.
unshare -rn true || exit 2 # Its links are in network namespaces of its own.
PYTHONPATH=$(dirname "$0")/../../lib/engines exec unshare -rn python3 -B -u "$(dirname "$0")/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
