#!/bin/sh
# Of two seeders of one run, the later is stopped, and "vouch" then passes over the one that still runs.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/operator exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
