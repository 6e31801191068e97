#!/bin/sh
# A change of members passes while a node is of release ad5bf258, or that release takes a changed cluster for the old one.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/operator exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
