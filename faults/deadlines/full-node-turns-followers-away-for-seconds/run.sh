#!/bin/sh
# A node that is out of connections refuses most polls of the followers that have no place, so they get entries many seconds late.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
