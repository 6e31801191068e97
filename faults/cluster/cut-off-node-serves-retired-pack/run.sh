#!/bin/sh
# K37: after retire has succeeded, a node that is cut off from its peers still boots instances on the retired pack.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
