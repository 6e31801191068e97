#!/bin/sh
# A starting node sets its whole store aside for one changed bit in the block with its first commit mark, though it has that table's parity.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/operator exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
