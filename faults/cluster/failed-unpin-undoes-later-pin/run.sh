#!/bin/sh
# An unpin that reported failure undoes, when a partition heals, a pin that succeeded after it had ended.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$here/../../lib/cluster" exec python3 "$here/case.py" "$@"
