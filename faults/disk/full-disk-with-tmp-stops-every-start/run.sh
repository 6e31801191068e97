#!/bin/sh
# A node whose full disk also holds the temporary folder never starts again, so no retire can free the room.
unshare -rm true || exit 2 # The small disk is a tmpfs mount in a private namespace.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$here/../../lib/operator" exec unshare -rm python3 "$here/case.py" "$@"
