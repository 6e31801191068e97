#!/bin/sh
# Beside a node with the wrong peers a new seeder opens no round, so await passes on the share of the one before.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
