#!/bin/sh
# A node whose disk is full misses an "unpin", and then calls each build of that release pinned by another, so no "retire" of it makes room.
here=$(cd "$(dirname "$0")" && pwd)
unshare -rm true || exit 2 # Its small disk is a mount that only it sees.
PYTHONPATH=$here/../../lib/operator exec unshare -rm python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
