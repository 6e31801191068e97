#!/bin/sh
# If the heap fills up while the service's shutdown hooks run, the instance never exits, where plain java does.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/operator exec python3 -B -u "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
