#!/bin/sh
# With under 32 MiB free a node hands out no pack, however small, but says 200 "ready".
unshare -rm true || exit 2 # The small disk is a tmpfs mount in a private namespace.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$here/../../lib/operator" exec unshare -rm python3 "$here/case.py" "$@"
