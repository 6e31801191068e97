#!/bin/sh
# An instance behind a proxy that exits in order before its first answer makes revoke fail for an hour.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/engines exec python3 -B -u "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
