#!/bin/sh
# An instance behind a proxy that exits in order before its first answer says no goodbye, so revoke fails for an hour.
PYTHONPATH=$(dirname "$0")/../../lib/engines exec python3 -B -u "$(dirname "$0")/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
