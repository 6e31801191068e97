#!/bin/sh
# A revocation that was saved during an open retire does not reach a replaced node, and is lost with the next one.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
