#!/bin/sh
# Each pause of a node counts both healthy seeders as lost, so the first seeder that really dies is not replaced for minutes.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/fleet exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
