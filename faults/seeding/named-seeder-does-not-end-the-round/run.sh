#!/bin/sh
# If an instance with --auto-seed has asked before, a build that --seed has finished still gets two more seeders.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/fleet exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
