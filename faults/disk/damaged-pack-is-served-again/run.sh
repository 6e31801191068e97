#!/bin/sh
# After one changed bit in a pack's file, a node stays ready and sends that pack to every new instance, which starts cold.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/operator exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
