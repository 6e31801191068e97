#!/bin/sh
# revoke --expect counts an instance that has just ended beside its replacement, and exits with 0 while a frozen one keeps the code.
PYTHONPATH=$(dirname "$0")/../../lib/engines exec python3 -B -u "$(dirname "$0")/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
