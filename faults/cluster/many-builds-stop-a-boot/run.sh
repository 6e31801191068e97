#!/bin/sh
# While over 256 builds or cohorts are followed at a node, it keeps dropping a half-built pack, and a boot never ends.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
