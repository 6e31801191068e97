#!/bin/sh
# A JVM that runs as plain java is counted by no node, is told no remedy, or waits to be counted.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/fleet exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
