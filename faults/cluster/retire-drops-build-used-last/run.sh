#!/bin/sh
# With one node down or replaced, retire --unused-for and --keep-last drop the build that was used last.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$here/../../lib/operator" exec python3 "$here/case.py" "$@"
