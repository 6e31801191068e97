#!/bin/sh
# A running publisher keeps its connection to a replaced process that is cut off, and saves nothing once another node is down.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
