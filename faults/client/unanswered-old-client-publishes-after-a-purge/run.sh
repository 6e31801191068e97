#!/bin/sh
# A client of 5a990681 that no node has answered before a purge sends what it had queued, and new instances run it.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/engines exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
