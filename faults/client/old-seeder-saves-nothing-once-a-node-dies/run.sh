#!/bin/sh
# If its build was ever purged, a seeder of 5a990681 saves nothing once the one node that saw it start has died, though two of three are well.
PYTHONPATH=$(dirname "$0")/../../lib/engines exec python3 -B -u "$(dirname "$0")/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
