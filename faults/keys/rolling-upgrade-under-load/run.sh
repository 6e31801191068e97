#!/bin/sh
# Nodes of cd585b2e that are upgraded one at a time under load lose an entry or a pin, or stop serving old or new clients.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$here/../../lib/operator" exec python3 "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}" cd585b2e
