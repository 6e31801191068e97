#!/bin/sh
# K32: with every store folder deleted and the lock files left, nodes form an empty cluster and call saved entries absent.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
