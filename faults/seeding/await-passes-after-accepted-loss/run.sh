#!/bin/sh
# A seeder that outlives --accept-loss reports a share for entries that were lost, and await exits with 0.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$here/../../lib/operator" exec python3 "$here/case.py" "$@"
