#!/bin/sh
# After --accept-loss, the nodes add a node of their --peers although members remove has since passed for it.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/operator exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
