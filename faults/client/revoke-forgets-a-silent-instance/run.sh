#!/bin/sh
# An instance that is frozen or cut off until its node closes the connection is not counted, so revoke exits with 0 while it keeps the code.
PYTHONPATH=$(dirname "$0")/../../lib/engines exec python3 -B -u "$(dirname "$0")/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
