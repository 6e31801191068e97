#!/bin/sh
# Retiring an old release by its name drops the running release too, if only resources changed between them.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$here/../../lib/operator" exec python3 "$here/case.py" "$@"
