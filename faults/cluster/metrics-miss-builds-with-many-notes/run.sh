#!/bin/sh
# Past 2 MiB of a service's notes, the metrics count too few of its bytes, builds and entries.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
