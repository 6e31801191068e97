#!/bin/sh
# When two nodes die while the others have next to no CPU time to spare, the feed takes over 2 s.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
