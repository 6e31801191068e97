#!/bin/sh
# On nearly full disks unpin says to retire a build, and retire says to unpin it, so nothing can make room.
here=$(cd "$(dirname "$0")" && pwd)
unshare -rm true || exit 2 # Its small disks are mounts that only it sees.
PYTHONPATH=$here/../../lib/cluster exec unshare -rm python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
