#!/bin/sh
# A follower that moves to a node which crashed during a publish reads again all that was saved while that node was down.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
