#!/bin/sh
# A busy service whose time goes to native code, here the JDK's gzip, is taken for idle, and holds 'await --auto-seed' for many minutes.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/operator exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
