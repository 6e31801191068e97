#!/bin/sh
# After a lost majority, --accept-loss never makes the nodes ready if the survivor has missed a change of members.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
