#!/bin/sh
# A node whose store, or whose log, is deleted while it runs acknowledges entries that its disk does not have.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
