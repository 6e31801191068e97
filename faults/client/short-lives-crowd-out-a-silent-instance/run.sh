#!/bin/sh
# After 32,768 short lives of any other build, a node forgets a cut-off instance, and revoke exits with 0 while it runs the code.
PYTHONPATH=$(dirname "$0")/../../lib/engines exec python3 -B -u "$(dirname "$0")/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
