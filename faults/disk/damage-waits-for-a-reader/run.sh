#!/bin/sh
# A node does not notice a changed bit in a table that nobody reads, so such damage piles up on a majority.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
