#!/bin/sh
# If the commit mark is deleted and the log is cut, a node starts as whole and calls saved entries absent.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
