#!/bin/sh
# If the cache is given as two IP addresses and one of those nodes is dead, "members remove" refuses to remove it.
PYTHONPATH=$(dirname "$0")/../../lib/engines exec python3 -B -u "$(dirname "$0")/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
