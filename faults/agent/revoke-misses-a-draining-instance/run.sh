#!/bin/sh
# While a service drains in a shutdown hook, it keeps its shared code through a revoke, which takes it to have ended and exits with 0.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/operator exec python3 -B -u "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
