#!/bin/sh
# While one node has room, a full majority pulls all that it refuses, until its disks have 0 bytes free and a node exits.
here=$(cd "$(dirname "$0")" && pwd)
unshare -rm true || exit 2 # Its small disks are mounts that only it sees.
PYTHONPATH=$here/../../lib/cluster exec unshare -rm python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
