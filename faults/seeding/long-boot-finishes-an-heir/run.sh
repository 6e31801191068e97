#!/bin/sh
# A next release's seeder takes the end of a long boot for traffic, so its build is called seeded before any request.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/fleet exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
