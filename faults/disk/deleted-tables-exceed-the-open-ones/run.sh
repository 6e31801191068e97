#!/bin/sh
# In a store that nears its share of descriptors, not all tables are open, so deleting them on all nodes loses every entry.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
