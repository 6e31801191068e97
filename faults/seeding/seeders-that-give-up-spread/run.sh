#!/bin/sh
# Chosen seeders that cannot seed are replaced by running instances, which drop their code and give up too.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/fleet exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
