#!/bin/sh
# A node that cannot read a pack from its disk fails every boot, and goes on saying that it is ready.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
