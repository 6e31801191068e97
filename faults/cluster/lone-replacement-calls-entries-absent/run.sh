#!/bin/sh
# If the only node that a client reaches has just itself in --peers, a saved entry is called absent.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
