#!/bin/sh
# A node starts while it is cut off, and then goes back to a snapshot of its last clean stop. Who asked it must still count.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
