#!/bin/sh
# In a fleet with two kinds of processor, one kind gets no seeder of its own, or the commands miss one of the two builds.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/operator exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
