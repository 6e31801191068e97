#!/bin/sh
# An instance that was chosen to seed hears of no revocation while it reads its files again, and keeps its shared code meanwhile.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/operator exec python3 -B -u "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
