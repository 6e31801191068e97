#!/bin/sh
# Once a seeder has called startOverIfRetired, its save passes while it is cut off, though its build is retired and no node has its code.
PYTHONPATH=$(dirname "$0")/../../lib/engines exec python3 -B -u "$(dirname "$0")/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
