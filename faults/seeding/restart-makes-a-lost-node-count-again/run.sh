#!/bin/sh
# Once another node restarts, one that has been missing for five minutes holds 'await --auto-seed' again (8 minutes).
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/fleet exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
