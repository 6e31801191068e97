#!/bin/sh
# After the name of the cache has moved to a new cluster and the old one has stopped, a running client saves nothing for a minute.
PYTHONPATH=$(dirname "$0")/../../lib/engines exec python3 -B -u "$(dirname "$0")/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
