#!/bin/sh
# Programs whose KeyedCache gets all its code from the cache never count as warm, so FleetwarmServiceIsCold fires for as long as they run.
PYTHONPATH=$(dirname "$0")/../../lib/engines exec python3 -B -u "$(dirname "$0")/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
