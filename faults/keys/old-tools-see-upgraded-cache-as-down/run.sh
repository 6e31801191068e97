#!/bin/sh
# After one seeder could not seed, status, await, pin and retire of d6c36f9 take upgraded nodes for down.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$here/../../lib/operator" exec python3 "$here/case.py" "$@"
