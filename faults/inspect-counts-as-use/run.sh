#!/bin/sh
# After an operator has inspected an old build, retire --keep-last drops a newer one in its place.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../lib-cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
