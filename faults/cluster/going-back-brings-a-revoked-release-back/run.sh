#!/bin/sh
# A revoked release that gets a new build while the nodes are back on 0.6 is served for good, also after the next upgrade.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/operator exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
