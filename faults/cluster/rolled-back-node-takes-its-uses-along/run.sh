#!/bin/sh
# A node that is rolled back to 5a990681 counts as having handed over for good, so its failure and replacement let retire drop a build that was just used.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
