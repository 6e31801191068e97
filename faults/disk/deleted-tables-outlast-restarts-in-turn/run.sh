#!/bin/sh
# Nodes whose tables are all deleted go on saying that they are ready; restarted one at a time, they must keep every entry.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
