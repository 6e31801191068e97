#!/bin/sh
# While nodes of cd585b2e are upgraded one by one under load, a revocation fails or is lost, or saved code of another build is.
PYTHONPATH=$(dirname "$0")/../../lib/engines exec python3 -B -u "$(dirname "$0")/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
