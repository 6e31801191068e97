#!/bin/sh
# A program that calls save(0) every 3 s is told for ever that no majority has its code, though all nodes have it.
PYTHONPATH=$(dirname "$0")/../../lib/engines exec python3 -B -u "$(dirname "$0")/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
