#!/bin/sh
# A retire that reported failure drops, when a partition heals, what was saved and pinned after it had ended.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
