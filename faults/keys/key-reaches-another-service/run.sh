#!/bin/sh
# A service's key reads, names, pins or retires another service's build, or stops working when the fleet key is rotated.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$here/../../lib/operator" exec python3 "$here/case.py" "$@"
