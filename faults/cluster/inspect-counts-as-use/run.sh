#!/bin/sh
# Looking at an old build with inspect makes retire --keep-last keep that one, and drop the release that ran last.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/operator exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
