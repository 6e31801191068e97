#!/bin/sh
# If a member stops between a retire's hold and its vote, the other members save nothing of that build until it is back.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
