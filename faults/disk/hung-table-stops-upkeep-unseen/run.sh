#!/bin/sh
# If a table's read hangs as the node checks its tables after a start, it stays ready without upkeep and never exits.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
