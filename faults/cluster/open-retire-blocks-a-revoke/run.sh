#!/bin/sh
# If one node of three dies during a retire, the healthy majority refuses to revoke that build until it is back.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/operator exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
