#!/bin/sh
# 'run --seed' exits with 0 and drops the code whose compiles ended while it waited, if the cache is 200 ms away.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
