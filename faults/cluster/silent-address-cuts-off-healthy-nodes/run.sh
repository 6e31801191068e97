#!/bin/sh
# If members' names have a silent first address, nodes in steady touch keep saying "cut off" and refusing fetches.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
