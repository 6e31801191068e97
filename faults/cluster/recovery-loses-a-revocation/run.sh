#!/bin/sh
# A revoke that has passed is undone by the recovery from a lost majority, or by nodes that are restored from backups.
PYTHONPATH=$(dirname "$0")/../../lib/engines exec python3 -B -u "$(dirname "$0")/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
