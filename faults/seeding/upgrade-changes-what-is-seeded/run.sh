#!/bin/sh
# Nodes and instances of 160ad050 seed two cohorts and reseed one. 'await' must judge that alike at each step of an upgrade.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/fleet exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
