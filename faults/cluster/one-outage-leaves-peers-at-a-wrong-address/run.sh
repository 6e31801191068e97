#!/bin/sh
# After one outage of 15 s, nodes never again try a member's first address if its second accepts and closes, so a healthy cluster stays cut off.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
