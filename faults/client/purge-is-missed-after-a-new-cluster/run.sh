#!/bin/sh
# A client that has outlived a cluster in which its build was purged keeps code that the new cluster purges while it is away.
PYTHONPATH=$(dirname "$0")/../../lib/engines exec python3 -B -u "$(dirname "$0")/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
