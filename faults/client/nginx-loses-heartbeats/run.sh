#!/bin/sh
# Behind nginx, an idle instance hears no heartbeat, and gives up a poll every second.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
