#!/bin/sh
# A manifest that is cut while a retire compacts, seconds before RocksDB appends to it, is never noticed, and the node acknowledges entries that its next start drops.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
