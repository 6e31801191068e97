#!/bin/sh
# Instances that all have --auto-seed stay cold, or too many or the wrong ones seed.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/fleet exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
