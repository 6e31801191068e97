#!/bin/sh
# When a release is seeded again under a new fingerprint, await exits with 0 at once, for the old one.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$here/../../lib/operator" exec python3 "$here/case.py" "$@"
