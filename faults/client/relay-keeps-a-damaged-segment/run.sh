#!/bin/sh
# After one bit is damaged on a relay's link to a node, the relay gives that segment to every later instance, and each leaves it.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/operator exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
