#!/bin/sh
# An embedder that seeds with Sharing.publish, but names no run, sends its backlog after a purge.
PYTHONPATH=$(dirname "$0")/../../lib/engines exec python3 -B -u "$(dirname "$0")/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
