#!/bin/sh
# If a proxy dies just after an instance's first pack, revoke takes the warm instance to have ended, and exits with 0.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/operator exec python3 -B -u "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
