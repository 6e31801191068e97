#!/bin/sh
# A cut-off node that crashes within a second of an idle build's use forgets it, so retire --unused-for drops the build.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
