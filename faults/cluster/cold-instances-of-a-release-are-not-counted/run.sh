#!/bin/sh
# An instance whose build has no code is not counted with its release, so "status NAME" shows all as warm, and "revoke --expect" can never pass.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/operator exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
