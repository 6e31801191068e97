#!/bin/sh
# The nodes forget an instance that has been silent for an hour, so revoke exits with 0 while it keeps the code.
PYTHONPATH=$(dirname "$0")/../../lib/engines exec python3 -B -u "$(dirname "$0")/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
