#!/bin/sh
# A follower whose first answer came late, as after a short outage, stays at a node on a thin link for four times that wait.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
