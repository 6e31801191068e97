#!/bin/sh
# Nodes form no cluster if the first of a member's addresses accepts them and then hangs.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
