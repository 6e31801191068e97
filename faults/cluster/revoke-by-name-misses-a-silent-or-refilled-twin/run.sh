#!/bin/sh
# revoke by name exits with 0 beside instances of a retired twin, if they are frozen or the twin has got new code without the name.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/operator exec python3 -B -u "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
