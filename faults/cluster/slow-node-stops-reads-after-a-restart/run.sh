#!/bin/sh
# With one of three nodes on a thin link, restarting another stops all fetches, though a dead third node would not.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
