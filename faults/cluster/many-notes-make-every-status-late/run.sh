#!/bin/sh
# Once the builds' notes outgrow a node's memory for them, each status reads them all again, and revoke times out at every try.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
