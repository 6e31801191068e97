#!/bin/sh
# A seeder with no traffic counts as finished once its process has used 3 s of CPU time for anything.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/fleet exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
