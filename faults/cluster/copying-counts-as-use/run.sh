#!/bin/sh
# K36: replacing a node keeps retire --unused-for from dropping a build that nobody has used.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
