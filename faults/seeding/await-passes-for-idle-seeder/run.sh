#!/bin/sh
# A seeder that never gets a request matures on the CPU time of its housekeeping, and await exits with 0.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$here/../../lib/operator" exec python3 "$here/case.py" "$@"
