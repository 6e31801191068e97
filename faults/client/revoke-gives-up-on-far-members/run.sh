#!/bin/sh
# Given one node's address, revoke says that no majority is ready if the healthy other members take 250 ms to answer.
PYTHONPATH=$(dirname "$0")/../../lib/engines exec python3 -B -u "$(dirname "$0")/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
