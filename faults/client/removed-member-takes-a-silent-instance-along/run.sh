#!/bin/sh
# Only its own node knows of a silent instance, so after "members remove" revoke exits with 0 while it keeps the code.
PYTHONPATH=$(dirname "$0")/../../lib/engines exec python3 -B -u "$(dirname "$0")/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
