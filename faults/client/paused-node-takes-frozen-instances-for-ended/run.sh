#!/bin/sh
# A node that wakes reads a poll that was given up long ago, and revoke then takes a frozen instance to have ended.
PYTHONPATH=$(dirname "$0")/../../lib/engines exec python3 -B -u "$(dirname "$0")/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
