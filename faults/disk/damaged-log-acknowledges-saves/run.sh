#!/bin/sh
# A node never notices a changed bit in its store's log, and goes on acknowledging saves that its next start throws away.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
