#!/bin/sh
# On the store of an earlier release, a revocation, a lift or a purge no longer means what it did, or a retire ends the revocation.
PYTHONPATH=$(dirname "$0")/../../lib/engines exec python3 -B -u "$(dirname "$0")/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
