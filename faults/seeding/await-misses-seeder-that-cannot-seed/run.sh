#!/bin/sh
# If a release's new seeder cannot seed, await passes for the fingerprint that it had before.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$here/../../lib/operator" exec python3 "$here/case.py" "$@"
