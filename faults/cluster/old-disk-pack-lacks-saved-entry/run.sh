#!/bin/sh
# A node on an old disk, with a peer that was down during a save, hands out a pack without the saved entry, and does not say so.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
