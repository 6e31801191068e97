#!/bin/sh
# A node that stops in order, starts again cut off and is then replaced takes its later uses along, so retire --unused-for drops a build that was just asked for.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
