#!/bin/sh
# Nodes that are not ready note no use, so retire --unused-for drops a build whose instances keep asking.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
