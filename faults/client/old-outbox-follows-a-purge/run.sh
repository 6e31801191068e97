#!/bin/sh
# A client of release 5a990681 that is away during a purge sends what it had queued, and new instances run it.
PYTHONPATH=$(dirname "$0")/../../lib/engines exec python3 -B -u "$(dirname "$0")/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
