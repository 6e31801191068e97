#!/bin/sh
# A name that 160ad050 has revoked for every later build shares code again once the nodes are upgraded.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/operator exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
