#!/bin/sh
# A control runs shared code, or 'savings' and the metrics misjudge a build's speed while a node is down or has restarted.
# Or reports alone change a slow build, or 'reseed' does not have it seeded again.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/fleet exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
