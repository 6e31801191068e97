#!/bin/sh
# The votes of a failed retire outlast a rollback of the nodes, block the next upgrade, and then drop a pinned build.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
