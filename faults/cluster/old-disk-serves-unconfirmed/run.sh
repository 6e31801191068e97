#!/bin/sh
# K30: a node on an old disk serves with a node that was down: saved entries lack, retired ones return, and new saves are lost.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
