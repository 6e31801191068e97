#!/bin/sh
# With over 16 tables, restarting nodes that lack files one at a time, as they ask, stops the others and loses every entry.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
