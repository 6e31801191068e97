#!/bin/sh
# Once a fault has filled the nodes' links, followers' reconnects keep them full after it has ended.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/crowd exec unshare --net python3 -B -u "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
