#!/bin/sh
# A store of e0f0cbc that ended before its first commit counts as damaged after the upgrade, so its new cluster never forms.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$here/../../lib/operator" exec python3 "$here/case.py" "$@"
