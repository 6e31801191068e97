#!/bin/sh
# Small publishes of many empty chunks exhaust the heap of a node while they wait for a slow disk.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
