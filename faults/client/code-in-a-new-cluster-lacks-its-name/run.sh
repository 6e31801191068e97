#!/bin/sh
# A client that outlives its cluster saves code in the new one without its name, so "revoke NAME" misses that build and exits with 0.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
