#!/bin/sh
# After a retire that missed a full node's vote, the build saves nothing, though all members are up and in touch.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$here/../../lib/cluster" exec python3 "$here/case.py" "$@"
