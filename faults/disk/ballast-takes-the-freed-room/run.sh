#!/bin/sh
# A full node whose ballast is short grows it into the room that a retire has freed, and is full again.
here=$(cd "$(dirname "$0")" && pwd)
unshare -rm true || exit 2 # Its small disks are mounts that only it sees.
PYTHONPATH=$here/../../lib/cluster exec unshare -rm python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
