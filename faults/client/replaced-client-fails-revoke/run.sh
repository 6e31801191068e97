#!/bin/sh
# An instance that is chosen to seed while its polls fail counts twice for revoke.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/fleet:$here/../../lib/proxies exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
