#!/bin/sh
# If --cache is one name for all nodes, revoke asks no node for its instances, and counts none.
PYTHONPATH=$(dirname "$0")/../../lib/engines exec python3 -B -u "$(dirname "$0")/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
