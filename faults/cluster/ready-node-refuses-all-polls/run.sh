#!/bin/sh
# With one node down and another restarted, the third says plain 'ready' and 200, though it answers no poll.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$here/../../lib/cluster" exec python3 "$here/case.py" "$@"
