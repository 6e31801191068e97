#!/bin/sh
# With --accept-loss, a survivor waits for a member that was swapped out, or drops one that its --peers never had.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/operator exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
