#!/bin/sh
# A KeyedCache that once took a value still counts as warm after a purge has taken all away.
PYTHONPATH=$(dirname "$0")/../../lib/engines exec python3 -B -u "$(dirname "$0")/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
