#!/bin/sh
# A program that closes its Sharing and runs on keeps the code, and revoke exits with 0.
PYTHONPATH=$(dirname "$0")/../../lib/engines exec python3 -B -u "$(dirname "$0")/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
