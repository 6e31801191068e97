#!/bin/sh
# retire --keep-last and --unused-for drop the build of a running, warm instance, as a held poll is no use for up to 20 s.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/operator exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
