#!/bin/sh
# If all tables are deleted on all nodes while one is being written, the nodes exit, and every entry is lost.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
