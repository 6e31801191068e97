#!/bin/sh
# "doctor" says that later starts get this JVM's code, and exits with 0, where a quota is reached or the release is revoked.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/operator exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
