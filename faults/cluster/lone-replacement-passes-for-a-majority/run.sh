#!/bin/sh
# If one of a client's three addresses is a node with only itself in --peers, its word alone saves a publish.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
