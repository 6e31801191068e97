#!/bin/sh
# With its two peers down, a node that has only itself in --peers lets retire succeed, and the real cluster keeps the build.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
