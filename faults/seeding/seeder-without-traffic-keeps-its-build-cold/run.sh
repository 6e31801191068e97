#!/bin/sh
# A cohort's only seeder waits for profiles that no traffic fills, and no other instance may seed.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/fleet exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
