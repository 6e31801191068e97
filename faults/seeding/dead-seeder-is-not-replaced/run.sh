#!/bin/sh
# A seeder that was chosen dies or hangs before it has finished, and no running instance takes its place.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/fleet exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
