#!/bin/sh
# A finished seeder saves its code again after a retire, but 'await --auto-seed' never passes for that.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/fleet exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
