#!/bin/sh
# A table that is written with under 512 MiB free gets no parity, so one changed bit in it still costs the whole store.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
