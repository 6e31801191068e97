#!/bin/sh
# A seeder whose wall clock is behind does not get its name, so await exits with 0 for the old fingerprint.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$here/../../lib/operator" exec python3 "$here/case.py" "$@"
