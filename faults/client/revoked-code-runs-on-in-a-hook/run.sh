#!/bin/sh
# A service that drains in a shutdown hook keeps revoked code, and revoke exits with 0 without counting it.
PYTHONPATH=$(dirname "$0")/../../lib/engines exec python3 -B -u "$(dirname "$0")/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
