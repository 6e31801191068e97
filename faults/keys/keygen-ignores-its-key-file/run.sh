#!/bin/sh
# keygen --key-file with neither --service nor --reader exits with 0, and writes a key that opens nothing.
PYTHONPATH=$(dirname "$0")/../../lib/operator exec python3 -B -u "$(dirname "$0")/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
