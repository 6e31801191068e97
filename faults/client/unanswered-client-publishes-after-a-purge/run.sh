#!/bin/sh
# A client that has been cut off since its start sends what it had queued before a purge, and new instances run it.
PYTHONPATH=$(dirname "$0")/../../lib/engines exec python3 -B -u "$(dirname "$0")/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
