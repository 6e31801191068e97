#!/bin/sh
# An embedder that is cut off during a purge then sends all that it had queued beyond its first 1,024 publishes, and new programs run that code.
PYTHONPATH=$(dirname "$0")/../../lib/engines exec python3 -B -u "$(dirname "$0")/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
