#!/bin/sh
# On a disk of the runbook's size, the damaged store that a node has set aside leaves it no room to recover.
here=$(cd "$(dirname "$0")" && pwd)
unshare -rm true || exit 2 # Its small disks are mounts that only it sees.
PYTHONPATH=$here/../../lib/cluster exec unshare -rm python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
