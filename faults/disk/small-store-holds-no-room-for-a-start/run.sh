#!/bin/sh
# A node with a small store cannot start once its roomy disk has filled up while it was down.
unshare -rm true || exit 2 # The small disk is a tmpfs mount in a private namespace.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec unshare -rm python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
