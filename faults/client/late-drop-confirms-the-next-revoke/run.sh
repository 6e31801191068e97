#!/bin/sh
# A program that was busy from a revoke until its lift calls itself revoked for good, so the next revoke can exit with 0 while it still has shared code.
PYTHONPATH=$(dirname "$0")/../../lib/engines exec python3 -B -u "$(dirname "$0")/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
