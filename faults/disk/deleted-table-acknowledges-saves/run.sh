#!/bin/sh
# A node whose table or CURRENT is deleted acknowledges entries that its next start drops with the store.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
