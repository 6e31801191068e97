#!/bin/sh
# With a seeder's FLEETWARM_OPTIONS in the environment, fleetwarm's own tools seed themselves under its name, and await exits with 0.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$here/../../lib/operator" exec python3 "$here/case.py" "$@"
