#!/bin/sh
# A node whose log is rotated while it writes a table acknowledges entries that its next start drops.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
