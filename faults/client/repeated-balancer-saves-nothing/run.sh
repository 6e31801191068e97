#!/bin/sh
# A client that reaches the nodes only through one load balancer, named three times, saves nothing.
PYTHONPATH=$(dirname "$0")/../../lib/engines exec python3 -B -u "$(dirname "$0")/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
