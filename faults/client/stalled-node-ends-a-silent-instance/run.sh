#!/bin/sh
# A node that has stalled takes a request that was given up for an instance's last word and end, so revoke exits with 0 while that instance keeps the code.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/engines exec python3 -B -u "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
