#!/bin/sh
# A seeder that fails at its start, before any traffic, reports 100%, and await exits with 0.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$here/../../lib/operator" exec python3 "$here/case.py" "$@"
