#!/bin/sh
# After "revoke NAME", instances of that release share code again on a kind of processor that first joins the fleet later.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/operator exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
