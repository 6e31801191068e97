#!/bin/sh
# If the key's named pipe has no writer, an instance does its work and then never exits, even after SIGTERM.
PYTHONPATH=$(dirname "$0")/../../lib/engines exec python3 -B -u "$(dirname "$0")/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
