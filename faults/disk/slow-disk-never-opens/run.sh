#!/bin/sh
# A node whose every sync ends within a quarter of a minute exits at each start, as if one had taken a minute.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
