#!/bin/sh
# If one of a release's two builds has been retired, revoke of its name exits with 0 while that build's instances keep their shared code.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/operator exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
