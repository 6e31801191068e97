#!/bin/sh
# With one node down and another restarted, await passes for a build step, though the server after it runs and has had no request.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$here/../../lib/operator" exec python3 "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
