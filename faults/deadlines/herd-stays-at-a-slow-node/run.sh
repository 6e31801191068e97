#!/bin/sh
# After an outage, instances of a herd stay at a slow node for four times as long as the outage made them wait.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
