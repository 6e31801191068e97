#!/bin/sh
# The nodes are restarted cleanly, one by one, on machines that remember nothing. An idle build must still expire.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
