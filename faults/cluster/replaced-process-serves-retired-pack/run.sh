#!/bin/sh
# A process that was replaced while it was cut off still hands out the pack of a build that is retired since.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
