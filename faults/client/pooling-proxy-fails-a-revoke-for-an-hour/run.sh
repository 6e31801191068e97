#!/bin/sh
# Behind a proxy that keeps its connections to the nodes, an instance that has ended cleanly counts as frozen, so revoke fails for an hour.
PYTHONPATH=$(dirname "$0")/../../lib/engines exec python3 -B -u "$(dirname "$0")/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
