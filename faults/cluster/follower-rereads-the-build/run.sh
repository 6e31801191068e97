#!/bin/sh
# K34: a follower that moves to a replaced node reads the whole build again, and gets a saved entry late.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
