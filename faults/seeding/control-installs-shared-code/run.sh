#!/bin/sh
# A control installs its whole pack and then drops it, so it does not start as under plain java, which "savings" takes it for.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/operator exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
