#!/bin/sh
# If all members are replaced within seconds and the removed ones are stopped at once, idle clients never find the new ones.
PYTHONPATH=$(dirname "$0")/../../lib/engines exec python3 -B -u "$(dirname "$0")/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
