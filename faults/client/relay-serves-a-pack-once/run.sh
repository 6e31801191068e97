#!/bin/sh
# Real instances share one download through a relay, and get the same code from the nodes if it is dead, silent, slow or forging.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/operator exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
