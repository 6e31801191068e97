#!/bin/sh
# A seeder of the small runtime that had found its code in the cache exits with 0 after a revoke and a retire, though no node has any code.
PYTHONPATH=$(dirname "$0")/../../lib/engines exec python3 -B -u "$(dirname "$0")/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
