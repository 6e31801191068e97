#!/bin/sh
# expire drops the old builds of the services in its policy, but none that is pinned, running or the newest, and fails while a node is down.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/operator exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
