#!/bin/sh
# K31: a clone of a running node saves entries behind a partition, and the other side calls them absent.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
