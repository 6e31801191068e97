#!/bin/sh
# If a disk hangs as a node makes a pack's file, the node never says stalled and never exits.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
