#!/bin/sh
# A node that is behind takes a revocation that was lifted along through a retire, so the build is revoked again and no start gets its new code.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
