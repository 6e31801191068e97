#!/bin/sh
# Once the nodes are rolled back to 5a990681, each new client of a build that was ever purged sees purges that do not happen, and throws its publishes away.
PYTHONPATH=$(dirname "$0")/../../lib/engines exec python3 -B -u "$(dirname "$0")/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
