#!/bin/sh
# If a node is cut off from its peers just after it has counted a retire's votes, revoke fails, while the ready majority hands out the code.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
