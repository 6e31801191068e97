#!/bin/sh
# revoke counts a KeyedCache of release 5a990681 as having dropped its code and exits with 0, while get still returns that code.
PYTHONPATH=$(dirname "$0")/../../lib/engines exec python3 -B -u "$(dirname "$0")/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
