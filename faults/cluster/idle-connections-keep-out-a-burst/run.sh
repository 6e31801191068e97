#!/bin/sh
# When idle connections without a key fill a node, it resets part of a burst of new ones whose requests have already arrived.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/operator exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
