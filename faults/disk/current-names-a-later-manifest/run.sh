#!/bin/sh
# A node whose CURRENT has a flipped bit that raises its number stays ready, and acknowledges entries that its next start drops with the store.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
