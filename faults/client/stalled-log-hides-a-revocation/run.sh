#!/bin/sh
# While nobody reads a program's standard error, one outage ends its following, and its KeyedCache goes on giving revoked code.
PYTHONPATH=$(dirname "$0")/../../lib/engines exec python3 -B -u "$(dirname "$0")/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
