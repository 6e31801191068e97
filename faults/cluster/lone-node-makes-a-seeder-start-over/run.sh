#!/bin/sh
# A node with the wrong peers makes a running seeder believe, again and again, that its build was retired.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
