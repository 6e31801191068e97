#!/bin/sh
# A module that a JDK has beside the usual ones counts as the service's code, so a revoked release is served again on that JDK.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/operator exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
