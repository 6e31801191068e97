#!/bin/sh
# A node goes on serving a pack in whose file a bit has changed, so no instance starts warm from it.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
