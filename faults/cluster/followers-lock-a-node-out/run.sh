#!/bin/sh
# A dead node's followers fill the others' connections, so it cannot rejoin, and publishes, starts and commands fail.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
