#!/bin/sh
# A node that restarts forgets the instances that are out of touch, so revoke exits with 0 while they keep the code.
PYTHONPATH=$(dirname "$0")/../../lib/engines exec python3 -B -u "$(dirname "$0")/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
