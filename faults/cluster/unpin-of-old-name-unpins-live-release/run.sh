#!/bin/sh
# Unpinning the old release by its name unpins the new one too, if only resources changed, and retire then drops it.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$here/../../lib/operator" exec python3 "$here/case.py" "$@"
