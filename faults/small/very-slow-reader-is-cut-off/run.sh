#!/bin/sh
# serve cuts off a client that reads 8 kB a second, since TCP shows that progress only after more than 10 s.
PYTHONPATH=$(dirname "$0")/../../lib/engines exec python3 -B -u "$(dirname "$0")/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
