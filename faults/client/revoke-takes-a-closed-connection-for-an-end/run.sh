#!/bin/sh
# revoke exits with 0 while an instance keeps the code, if a proxy or the instance itself has closed its connection.
PYTHONPATH=$(dirname "$0")/../../lib/engines exec python3 -B -u "$(dirname "$0")/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
