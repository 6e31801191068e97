#!/bin/sh
# On nearly full disks, the retire that the nodes ask for stops all of them at once, several times over.
unshare -rm true || exit 2 # The small disks are tmpfs mounts in a private namespace.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$here/../../lib/operator" exec unshare -rm python3 "$here/case.py" "$@"
