#!/bin/sh
# One node on an old disk brings back its vote in a failed retire, and all nodes drop what was saved and pinned since.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$here/../../lib/cluster" exec python3 "$here/case.py" "$@"
