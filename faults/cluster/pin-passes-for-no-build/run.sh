#!/bin/sh
# pin and retire report success for 64 hex digits that no build has, so the build that was meant is dropped, or stays.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$here/../../lib/operator" exec python3 "$here/case.py" "$@"
