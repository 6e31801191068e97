#!/bin/sh
# Under three times the load that they serve calmly, nodes die, or stop saves, fetches, starts or a revoke.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/crowd exec python3 -B -u "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
