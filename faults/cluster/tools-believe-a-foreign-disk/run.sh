#!/bin/sh
# With one node on a folder of an earlier cluster, retire drops a pinned build, and await passes for one that the cluster lacks.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$here/../../lib/operator" exec python3 "$here/case.py" "$@"
