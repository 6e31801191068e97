#!/bin/sh
# Instances, a relay or the tools lose the cache, or it loses what was saved, when its members change while nodes fail.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/fleet exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
