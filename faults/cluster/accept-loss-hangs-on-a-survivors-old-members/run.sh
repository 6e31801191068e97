#!/bin/sh
# If the only surviving disk missed a change of members, --accept-loss never makes the nodes ready.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/operator exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
