#!/bin/sh
# If a node's manifest is truncated just before RocksDB appends to it, the node stays ready, and acknowledges entries that its next start drops with the store.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
