#!/bin/sh
# Once the nodes have gone back to 0.6, this release's "expire" drops a build that "status" had shown as pinned.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/operator exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
