#!/bin/sh
# Instances keep compiling hot methods that the cache lacks, and no later start seeds them.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/fleet exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
