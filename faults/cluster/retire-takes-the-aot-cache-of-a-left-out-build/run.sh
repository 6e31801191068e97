#!/bin/sh
# Once a service's notes pass 2 MiB, retire overlooks a pinned build that is seldom used, and drops the AOT cache that it shares.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
