#!/bin/sh
# After a retire, a finished seeder saves its code again and never says so. No other is chosen, and 'await --auto-seed' never passes.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/fleet exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
