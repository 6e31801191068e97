#!/bin/sh
# Releases that are named by "git describe" never expire under the line for *, and "expire" gives no warning.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/operator exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
