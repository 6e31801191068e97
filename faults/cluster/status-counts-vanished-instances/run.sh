#!/bin/sh
# For two minutes status counts an instance as running and warm that is frozen, or whose machine is gone.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$here/../../lib/operator" exec python3 "$here/case.py" "$@"
