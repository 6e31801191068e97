#!/bin/sh
# After revoke an instance still runs shared code, or takes it again, as when nodes fail or the build is retired.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/fleet exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
