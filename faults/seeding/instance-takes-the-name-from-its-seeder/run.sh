#!/bin/sh
# One cold instance with --name takes the name from the seeded build: await fails for good, and pin and inspect too.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$here/../../lib/operator" exec python3 "$here/case.py" "$@"
