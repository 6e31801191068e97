#!/bin/sh
# A replacement node never gets ready while the old process still runs, so step 2 of the runbook waits for ever.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$here/../../lib/operator" exec python3 "$here/case.py" "$@"
