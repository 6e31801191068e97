#!/bin/sh
# An instance that has --seed but takes code, as with a reader's key, keeps it through a revoke while it drains, and revoke exits with 0.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/operator exec python3 -B -u "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
