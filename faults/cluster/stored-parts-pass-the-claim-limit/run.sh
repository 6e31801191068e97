#!/bin/sh
# A node acknowledges an entry with over 32 MiB of claims if it has the parts already, and no pack holds it.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
