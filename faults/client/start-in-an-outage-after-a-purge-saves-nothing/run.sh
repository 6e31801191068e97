#!/bin/sh
# Code that a client queues after a purge, but before any node has answered it, is taken for purged code.
PYTHONPATH=$(dirname "$0")/../../lib/engines exec python3 -B -u "$(dirname "$0")/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
