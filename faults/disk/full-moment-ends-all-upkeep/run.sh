#!/bin/sh
# If the disk is full for a moment during a retire, the node stays ready, but stops freeing the room of retired builds and looking for damage.
here=$(cd "$(dirname "$0")" && pwd)
unshare -rm true || exit 2 # Its small disks are mounts that only it sees.
PYTHONPATH=$here/../../lib/cluster exec unshare -rm python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
