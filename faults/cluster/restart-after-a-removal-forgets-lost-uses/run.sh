#!/bin/sh
# If the nodes restart within 5 s of a failed member's removal, they forget that its uses are lost, and retire --unused-for drops a build that was just used.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
