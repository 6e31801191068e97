#!/bin/sh
# CacheAdmin.retire succeeds on the word of a node that has only itself in --peers, and the entries stay.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
