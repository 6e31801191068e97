#!/bin/sh
# retire --keep-last drops the note of a cohort that cannot seed, if another cohort's seeder started later. await then passes.
PYTHONPATH=$(dirname "$0")/../../lib/operator exec python3 -B -u "$(dirname "$0")/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
