#!/bin/sh
# An embedder saves its code before its name, so a later build of a revoked release is served, and for good if that process dies.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/operator exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
