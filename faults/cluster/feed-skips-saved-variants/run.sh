#!/bin/sh
# A follower that was paused or cut off for a moment never gets variants that were saved meanwhile.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
