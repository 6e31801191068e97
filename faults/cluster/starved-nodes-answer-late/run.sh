#!/bin/sh
# Nodes that get next to no CPU time answer a fetch of a saved entry later than 2 s.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
