#!/bin/sh
# If a job deletes tables and logs for a second, each node hangs while it mends its log and exits a minute later, and every entry is lost.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
