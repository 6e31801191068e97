#!/bin/sh
# Once each node has been replaced, rollbacks to two expired releases with another heap size make expire drop the newest release.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/operator exec python3 -B -u "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
