#!/bin/sh
# Releases with the same code and different names are all kept as one, and pin refuses a release that has two builds.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/operator exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
