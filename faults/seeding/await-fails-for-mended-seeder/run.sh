#!/bin/sh
# await fails at once on the note of an earlier seeder that could not seed, while the mended one starts.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$here/../../lib/operator" exec python3 "$here/case.py" "$@"
