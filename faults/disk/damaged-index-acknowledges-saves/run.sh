#!/bin/sh
# The search for damage misses a changed bit in a table's index, so the node goes on acknowledging saves that its next start throws away.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
