#!/bin/sh
# A build whose only publish is slow to reach the disk counts as never used, and retire --keep-last drops it first.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
