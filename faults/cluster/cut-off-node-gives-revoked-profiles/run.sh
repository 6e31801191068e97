#!/bin/sh
# A node that is cut off, and says so, still gives the next release's seeder the profiles of a build that has been revoked.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
