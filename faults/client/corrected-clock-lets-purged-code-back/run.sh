#!/bin/sh
# If one node's wall clock is put forward after a purge, a client that has been cut off since its start sends what it had queued before, and new instances run it.
PYTHONPATH=$(dirname "$0")/../../lib/engines exec python3 -B -u "$(dirname "$0")/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
